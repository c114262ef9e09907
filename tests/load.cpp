#include "tests/load.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::tests {
namespace {

constexpr std::size_t kUnansweredMax = 16;
constexpr std::size_t kBatchesForFlow = 30;

std::string draw_payload(Random& random) {
  std::string payload(8 + random.below(random.chance(0.02) ? 200'000 : 4'000), 0);
  for (char& letter : payload) letter = static_cast<char>(random.next());
  return payload;
}

}  // namespace

Load::Load(const Network& network, std::size_t members) : network_{network} {
  for (std::size_t member = 0; member < std::min(members, network.size()); ++member) {
    produce_at(member, network.member(member).producer_key);
    subscribe_at(member);
  }
}

Load::~Load() {
  for (Reader& reader : readers_) reader.subscriber->cancel();
  for (const std::lock_guard lock{mutex_}; Writer & writer : writers_) writer.stopping = true;
}

void Load::produce_at(std::size_t member, const std::filesystem::path& key_file) {
  auto producer = client::Producer::open(network_.api(member), ledger::read_key_file(key_file).value(),
                                         {.patience = 120s});
  ASSERT_EQ(producer.status(), absl::OkStatus());
  Writer& writer = writers_.emplace_back(
      Writer{.member = member, .origin = network_.member(member).id, .producer = *std::move(producer)});
  writer.thread = std::jthread{[this, &writer, seed = writers_.size()] { write(writer, seed); }};
}

void Load::subscribe_at(std::size_t member) {
  Reader& reader = readers_.emplace_back(Reader{.member = member});
  reader.subscriber = std::make_unique<client::Subscriber>(network_.api(member), v1::SubscribeRequest{});
  reader.thread = std::jthread{[this, &reader] { read(reader); }};
}

void Load::write(Writer& writer, std::uint64_t seed) {
  for (Random random{seed};; std::this_thread::sleep_for(5ms)) {
    {
      const std::lock_guard lock{mutex_};
      if (writer.stopping) return;
      if (writer.unanswered >= kUnansweredMax) continue;
      ++writer.unanswered;
    }
    submit(writer, draw_payload(random));
  }
}

void Load::save_at(std::size_t member, const std::string& payload) {
  Writer& writer = *std::ranges::find(writers_, member, &Writer::member);
  {
    const std::lock_guard lock{mutex_};
    ++writer.unanswered;
  }
  submit(writer, payload);
}

void Load::submit(Writer& writer, const std::string& payload) {
  writer.producer->submit(payload,
                          [this, &writer, digest = ledger::sha256(as_bytes(payload))](const auto& receipt) {
                            const std::lock_guard lock{mutex_};
                            --writer.unanswered;
                            if (writer.may_halt && absl::IsFailedPrecondition(receipt.status())) {
                              writer.stopping = true;
                              return;
                            }
                            ASSERT_EQ(receipt.status(), absl::OkStatus()) << "at node" << writer.member;
                            ++writer.saved;
                            EXPECT_EQ(receipt->origin, writer.origin);
                            EXPECT_TRUE(saved_[receipt->origin].emplace(receipt->sequence, digest).second)
                                << "a sequence was given twice";
                          });
}

void Load::read(Reader& reader) {
  absl::StatusOr<v1::SubscribeResponse> response;
  while ((response = reader.subscriber->next()).ok()) {
    const std::lock_guard lock{mutex_};
    for (const v1::Run& run : response->runs()) {
      Stream& stream = reader.streams[member_at(run.origin())];
      EXPECT_EQ(run.first_sequence(), ledger::kFirstSequence + stream.size()) << "a gap or a repeat";
      for (const v1::Batch& batch : run.batches()) {
        stream.emplace(ledger::kFirstSequence + stream.size(), ledger::sha256(as_bytes(batch.payload())));
      }
    }
  }
  EXPECT_TRUE(absl::IsCancelled(response.status())) << "node" << reader.member << ": " << response.status();
}

void Load::stop_producing_at(std::size_t member) {
  for (Writer& writer : writers_) {
    if (writer.member != member) continue;
    const auto unanswered = [&] {
      writer.stopping = true;
      return writer.unanswered;
    };
    EXPECT_TRUE(counts_down_locked(unanswered)) << "node" << member << " leaves batches unanswered";
  }
}

void Load::produce_until_halted_at(std::size_t member) {
  const std::lock_guard lock{mutex_};
  for (Writer& writer : writers_) writer.may_halt |= writer.member == member;
}

void Load::stop_subscribing_at(std::size_t member) {
  for (Reader& reader : readers_) {
    if (reader.member != member) continue;
    reader.stopped = true;
    reader.subscriber->cancel();
  }
}

bool Load::flows(std::optional<std::size_t> except) {
  std::map<const Writer*, std::size_t> goals;
  const auto unsaved = [&] {
    std::size_t count = 0;
    for (const Writer& writer : writers_) {
      const std::size_t goal = goals.try_emplace(&writer, writer.saved + kBatchesForFlow).first->second;
      if (!writer.stopping && writer.member != except) count += goal - std::min(goal, writer.saved);
    }
    return count;
  };
  return counts_down_locked(unsaved) && all_have_read_the_saved(except);
}

void Load::finish_and_check() {
  for (std::size_t member = 0; member < network_.size(); ++member) stop_producing_at(member);
  EXPECT_TRUE(all_have_read_the_saved(std::nullopt));

  const std::lock_guard lock{mutex_};
  for (const Reader& reader : readers_) {
    for (const auto& [origin, stream] : reader.streams) {
      const Stream& saved = saved_[origin];
      EXPECT_TRUE(reader.stopped ? std::includes(saved.begin(), saved.end(), stream.begin(), stream.end())
                                 : stream == saved)
          << "node" << reader.member << " read " << stream.size() << " batches of node" << index_of(origin)
          << ", which saved " << saved.size();
    }
  }
}

bool Load::counts_down_locked(const std::function<std::size_t()>& left) {
  return counts_down([&] {
    const std::lock_guard lock{mutex_};
    return left();
  });
}

bool Load::all_have_read_the_saved(std::optional<std::size_t> except) {
  std::map<MemberId, std::size_t> goals;
  for (const std::lock_guard lock{mutex_}; const auto& [origin, stream] : saved_)
    goals[origin] = stream.size();
  if (except) goals.erase(member_at(*except));
  return counts_down_locked([&] {
    std::size_t unread = 0;
    for (Reader& reader : readers_) {
      if (reader.stopped || reader.member == except) continue;
      for (const auto& [origin, goal] : goals) unread += goal - std::min(goal, reader.streams[origin].size());
    }
    return unread;
  });
}

}  // namespace tallyrun::tests
