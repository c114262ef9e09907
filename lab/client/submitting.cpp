#include <fmt/format.h>

#include <deque>

#include "lab/client/channel.h"
#include "lab/client/conversations.h"
#include "lab/client/helper.h"
#include "lab/client/request.h"
#include "ledger/saved_numbers.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::lab {
namespace {

// How far signing runs ahead of the connection.
constexpr std::size_t kJobsMax = 2048;
constexpr std::size_t kJobBytesMax = 6 << 20;
// Small batches in one turn. Signing more would keep the thread from its sockets.
constexpr std::size_t kPreparedHereMax = 16;
// Waking a helper costs as much as signing several small batches.
constexpr std::size_t kHelpedTogetherMax = 64;

class Submitting final : public Channel {
 public:
  Submitting(std::size_t site, const Signer& sign, Producer& producer)
      : site_{site}, sign_{sign}, producer_{producer} {
    // With a producer named, the answer waits until the node can save.
    v1::DescribeRequest request;
    request.set_producer(0);
    call("Submission/Describe", request,
         {[this](const Slice& bytes) { return begin(bytes); },
          [this](const absl::Status& status) {
            if (!status.ok()) end(status);
          }});
  }

 private:
  bool begin(const Slice& bytes) {
    v1::Identity identity;
    if (!parse(bytes, identity) || identity.network().size() != network_.size()) return false;
    std::copy(identity.network().begin(), identity.network().end(), network_.begin());
    stream_ = open("Submission/SubmitStream", {[this](const Slice& response) { return take(response); },
                                               [this](const absl::Status& status) { end(status); }});
    return true;
  }

  void end(const absl::Status& status) {
    if (!absl::IsUnavailable(status))
      producer_.complain(sighting().at, "submitting ended: " + status.ToString());
    hang_up();
  }

  // A batch on its way from the producer, perhaps through a helper, to the connection.
  struct Job {
    Producer::Attempt attempt;
    Slice request;
    ledger::Signature signature{};
    ledger::Digest digest{};
    std::atomic<bool> ready = false;
  };

  void act(Moment now) override {
    prepared_here_ = 0;
    while (has_room(stream_)) {
      take_jobs(now);
      if (jobs_.empty() || !jobs_.front().ready) break;
      submit(jobs_.front());
      job_bytes_ -= jobs_.front().attempt.payload_bytes;
      jobs_.pop_front();
    }
    ask_helper();
  }

  void take_jobs(Moment now) {
    while (jobs_.size() < kJobsMax && job_bytes_ < kJobBytesMax) {
      const std::optional<Producer::Attempt> attempt = producer_.next(now);
      if (!attempt) return;
      Job& job = jobs_.emplace_back();
      job.attempt = *attempt;
      job_bytes_ += attempt->payload_bytes;
      if (attempt->payload_bytes >= Helper::kLargeBytes || prepared_here_ == kPreparedHereMax) {
        for_helper_.push_back(&job);
        for_helper_bytes_ += attempt->payload_bytes;
        if (for_helper_.size() == kHelpedTogetherMax || for_helper_bytes_ >= Helper::kLargeBytes)
          ask_helper();
        continue;
      }
      prepare(job);
      ++prepared_here_;
      if (jobs_.size() == 1) return;  // there is no helper to keep busy
    }
  }

  void ask_helper() {
    if (for_helper_.empty()) return;
    for_helper_bytes_ = 0;
    helpers_[helped_++ % helpers_.size()].run([this, jobs = std::exchange(for_helper_, {})] {
      for (Job* job : jobs) prepare(*job);
    });
  }

  void prepare(Job& job) {
    const std::uint64_t number = std::uint64_t{job.attempt.serial} + 1;
    const auto timeout_ms = std::clamp<std::int64_t>(job.attempt.patience / 1ms, 1, 60'000);
    job.request = framed_request(number, job.attempt.payload_bytes, timeout_ms, [&](MutableByteView payload) {
      producer_.fill(job.attempt.serial, payload);
      job.digest = ledger::batch_digest(network_, member_at(site_),
                                        {.producer_sequence = number, .payload = {nullptr, payload}});
      return job.signature = sign_(job.digest);
    });
    job.ready = true;
  }

  void submit(const Job& job) {
    producer_.signed_with(job.attempt.serial, job.signature);
    digests_[job.attempt.serial] = job.digest;
    send_framed(stream_, job.request);
  }

  bool take(const Slice& bytes) {
    thread_local v1::SubmitResponse response;
    if (!parse(bytes, response)) return false;
    for (const v1::Outcome& outcome : response.outcomes()) {
      const auto serial = static_cast<Serial>(outcome.producer_sequence() - 1);
      if (outcome.has_receipt()) {
        take(serial, outcome.receipt());
      } else {
        take(serial, outcome.refusal());
      }
      digests_.erase(serial);
    }
    return true;
  }

  void take(Serial serial, const v1::Receipt& receipt) {
    if (receipt.origin() != site_ || receipt.digest() != as_text(digests_[serial]) ||
        receipt.sequence() < kFirstSequence) {
      producer_.complain(sighting().at, fmt::format("gave a wrong receipt for batch {}", serial));
    }
    producer_.saved(serial, receipt.incarnation(), receipt.sequence(), sighting());
    if (Auditor* auditor = producer_.auditor())
      auditor->on_receipt(serial, [&] { return receipt.SerializeAsString(); });
  }

  void take(Serial serial, const v1::Refusal& refusal) {
    const absl::Status status{static_cast<absl::StatusCode>(refusal.code()), refusal.message()};
    if (absl::IsUnavailable(status)) return producer_.unsure(serial, sighting().at);
    if (absl::IsAlreadyExists(status)) return producer_.saved(serial, 0, kSequenceForgotten, sighting());
    // So many runs, and the gaps between them, must lie above a number that is overtaken.
    const bool is_overtaken =
        absl::IsAborted(status) && producer_.followers_of(serial) >= 2 * ledger::SavedNumbers::kRunsMax - 1;
    if (!absl::IsResourceExhausted(status) && !is_overtaken) {
      producer_.complain(sighting().at,
                         fmt::format("rejected the good batch {}: {}", serial, status.ToString()));
    }
    producer_.refused(serial, sighting());
  }

  std::size_t site_;
  Signer sign_;
  Producer& producer_;
  ledger::NetworkId network_{};
  CallId stream_ = 0;
  std::map<Serial, ledger::Digest> digests_;  // of the unanswered
  std::deque<Job> jobs_;
  std::vector<Job*> for_helper_;
  std::size_t job_bytes_ = 0, for_helper_bytes_ = 0, prepared_here_ = 0, helped_ = 0;
  std::array<Helper, 3> helpers_{Helper{Helper::Awaited::kNo}, Helper{Helper::Awaited::kNo},
                                 Helper{Helper::Awaited::kNo}};
};

}  // namespace

Opener submitting(std::size_t site, const Signer& sign, Producer& producer) {
  return [site, sign, &producer] { return std::make_unique<Submitting>(site, sign, producer); };
}

}  // namespace tallyrun::lab
