#include "lab/client/channel.h"
#include "lab/client/conversations.h"
#include "lab/client/helper.h"
#include "tallyrun/v1/delivery.pb.h"

namespace tallyrun::lab {
namespace {

constexpr const char* kConsumer = "lab";

// What a ledger would keep with its own state: it outlives the node and its disk.
struct Memory {
  struct Place {
    std::uint64_t next_sequence = 0, mark = 0;
    bool moved = false;  // since the last commit
  };
  std::mutex mutex;
  std::vector<Place> places;  // by origin
  absl::StatusCode complained_of = absl::StatusCode::kOk;
};

class Consuming final : public Channel {
 public:
  Consuming(Subscriber& subscriber, CommitSchedule schedule, Memory& memory)
      : subscriber_{subscriber}, schedule_{schedule}, memory_{memory} {
    v1::SubscribeRequest request;
    request.set_consumer(kConsumer);
    request.set_linger_ms(2);
    forget_commits();
    take_moves(*request.mutable_cursor());
    forget_commits();
    call("Delivery/Subscribe", request,
         {[this](ByteView bytes) { return take(bytes); },
          [this](const absl::Status& status) { end(status); }});
  }

 private:
  // The node may have lost them with its disk.
  void forget_commits() {
    const std::lock_guard lock{memory_.mutex};
    for (Memory::Place& place : memory_.places) place.moved = place.next_sequence > 0;
  }

  void take_moves(v1::Cursor& cursor) {
    const std::lock_guard lock{memory_.mutex};
    for (std::uint32_t origin = 0; origin < memory_.places.size(); ++origin) {
      Memory::Place& place = memory_.places[origin];
      if (!std::exchange(place.moved, false)) continue;
      v1::Position& position = *cursor.add_positions();
      position.set_origin(origin);
      position.set_next_sequence(place.next_sequence);
      position.set_mark(place.mark);
    }
  }

  bool take(ByteView bytes) {
    const Slice message = helper_.takes(bytes.size()) ? hold(bytes) : Slice{nullptr, bytes};
    helper_.run(bytes.size(), [this, message, seen = sighting()] { read(message.view(), seen); });
    return !malformed_;
  }

  void read(ByteView bytes, Sighting seen) {
    thread_local v1::SubscribeResponse response;
    if (malformed_ || (malformed_ = !parse(bytes, response))) return;
    for (const v1::Run& run : response.runs()) {
      std::uint64_t sequence = run.first_sequence();
      for (const v1::Batch& batch : run.batches()) {
        const std::uint64_t serial = batch.producer() == 0 ? batch.producer_sequence() - 1 : UINT64_MAX;
        subscriber_.delivered(
            {run.origin(), sequence++, serial, as_bytes(batch.payload()), as_bytes(batch.signature())}, seen);
      }
      const std::lock_guard lock{memory_.mutex};
      if (run.origin() < memory_.places.size()) memory_.places[run.origin()] = {sequence, run.mark(), true};
    }
  }

  void act(Moment now) override {
    const std::int64_t round = (now + schedule_.phase) / schedule_.period;
    if (committing_ || std::exchange(round_, round) == round) return;
    v1::CommitRequest request;
    request.set_consumer(kConsumer);
    take_moves(*request.mutable_cursor());
    if (request.cursor().positions().empty()) return;
    committing_ = true;
    call("Delivery/Commit", request,
         {[](ByteView) { return true; },
          [this](const absl::Status& status) {
            committing_ = false;
            if (status.ok()) return;
            forget_commits();
            complain("a commit", status);
          }});
  }

  void end(const absl::Status& status) {
    complain("the subscription", status);
    hang_up();
  }

  void complain(const std::string& call, const absl::Status& status) {
    if (absl::IsUnavailable(status) || std::exchange(memory_.complained_of, status.code()) == status.code())
      return;
    subscriber_.complain(sighting().at, call + " ended: " + status.ToString());
  }

  Subscriber& subscriber_;
  CommitSchedule schedule_;
  Memory& memory_;
  std::int64_t round_ = 0;  // of the schedule, at the last commit
  bool committing_ = false;
  std::atomic<bool> malformed_ = false;
  Helper helper_;
};

}  // namespace

Opener consuming(Subscriber& subscriber, CommitSchedule schedule) {
  auto memory = std::make_shared<Memory>();
  memory->places.resize(subscriber.origins());
  return
      [&subscriber, schedule, memory] { return std::make_unique<Consuming>(subscriber, schedule, *memory); };
}

}  // namespace tallyrun::lab
