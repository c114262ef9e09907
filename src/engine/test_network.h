// Real engines on simulated disks, 10 ms apart, for tests that script one story each. The fault simulator
// draws its stories at random.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "custody/talking/message.h"
#include "custody/talking/note.h"
#include "engine/engine.h"
#include "ledger/governance.h"
#include "ledger/test_votes.h"
#include "multicast/multicast.h"
#include "multicast/wire/frames.h"
#include "store/memory_file_system.h"

namespace tallyrun::engine {

using Members = std::vector<std::size_t>;
using Payloads = std::vector<std::string>;
// Empty until the node answers.
using Reply = std::shared_ptr<std::optional<custody::Outcome>>;

inline ledger::SigningKey test_key(std::size_t number, std::uint8_t purpose = 0) {
  return ledger::SigningKey{ledger::Seed{static_cast<std::uint8_t>(number), purpose, 1}};
}
inline constexpr std::uint8_t kProducerKey = 1, kGovernorKey = 2, kNextKey = 3;

inline ledger::SigningKey test_key_of(const ledger::Member& member) {
  const ledger::SigningKey next = test_key(index_of(member.id), kNextKey);
  return std::ranges::count(member.keys, next.public_key()) > 0 ? next : test_key(index_of(member.id));
}

inline ledger::Member test_member(std::size_t index) {
  return {.id = member_at(index),
          .name = "m" + std::to_string(index),
          .address = "127.0.0.1:" + std::to_string(7000 + index),
          .keys = {test_key(index).public_key()},
          .producers = {{.name = "ledger", .key = test_key(index, kProducerKey).public_key()}}};
}

// The one-off messages in a datagram.
inline std::vector<custody::Message> messages_in(ByteView datagram) {
  std::vector<custody::Message> messages;
  for (Reader in{datagram}; in.left() > 0;) {
    const multicast::Frame frame = multicast::read_frame(in).value();
    const auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
    if (envelope && envelope->kind == multicast::ControlMessage::Kind::kOneOff)
      messages.push_back(custody::parse_message(envelope->body).value());
  }
  return messages;
}

template <typename... Kinds>
bool carries(ByteView datagram) {
  return std::ranges::any_of(messages_in(datagram), [](const custody::Message& message) {
    return (std::holds_alternative<Kinds>(message) || ...);
  });
}

inline bool carries_chunk(ByteView datagram) {
  for (Reader in{datagram}; in.left() > 0;) {
    const multicast::Frame frame = multicast::read_frame(in).value();
    const auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
    const bool is_forwarded = envelope && envelope->kind == multicast::ControlMessage::Kind::kRepair;
    if (is_forwarded ? carries_chunk(envelope->body) : std::holds_alternative<multicast::Chunk>(frame))
      return true;
  }
  return false;
}

class TestNetwork {
 public:
  struct Node final : custody::Workers {
    void run(custody::Executor executor, custody::Job job) override {
      ++jobs;
      bulk_jobs += executor == custody::Executor::kBulk ? 1 : 0;
      if (executor == busy_executor) return waiting.push_back(std::move(job));
      (executor == slow_executor ? hanging : completions).push_back(job());
    }
    void post(custody::Completion completion) override { completions.push_back(std::move(completion)); }
    // Every copy.
    void spoil_record(const std::string& name) {
      for (const auto& [path, size] : disk.files()) {
        if (path.find("record-" + name) != std::string::npos) disk.flip_bit(path, 80);
      }
    }

    store::MemoryFileSystem disk;
    Bytes slate;  // which a boot empties
    std::deque<custody::Completion> completions;
    int polls = 0, jobs = 0, bulk_jobs = 0;
    bool has_news = false;
    std::set<MemberId> restarting, outdated;  // what it has told its transport
    // As a slow disk: its jobs take effect, but the node is not told until the test moves them to
    // `completions`.
    std::optional<custody::Executor> slow_executor;
    std::deque<custody::Completion> hanging;
    // Its jobs do not even begin until the test runs them.
    std::optional<custody::Executor> busy_executor;
    std::deque<custody::Job> waiting;
    std::unique_ptr<Engine> engine;
    std::vector<ledger::SigningKey> keys;  // besides its first
    std::string log;
    bool keeps_holds = false;  // as an API thread that stands still
    // In place of an engine: says whatever the test likes, in this member's name.
    std::unique_ptr<multicast::Multicast> liar;
    std::map<MemberId, Bytes> notes;  // the liar's
    std::function<void(const multicast::Actions&)> on_liar_polled = [](const auto&) {};
  };

  Settings settings{.multicast = {.uplink_hint = Rate::megabits(100), .downlink_hint = Rate::megabits(100)},
                    .store = {.segment_bytes = 4096, .cache_bytes = 0}};
  std::shared_ptr<const ledger::Roster> roster;
  Instant now{1h};
  bool polls_only_when_due = false;  // as the daemon does
  // Sees each datagram that is about to arrive.
  std::function<bool(std::size_t from, std::size_t to, ByteView datagram)> passes = [](auto...) {
    return true;
  };

  // Formats the disks, but starts nobody.
  explicit TestNetwork(std::size_t size) {
    ledger::Roster first{.network = {7}};
    for (std::size_t index = 0; index < size; ++index) first.members.push_back(test_member(index));
    first.fit_voters();
    first.governance = ledger::with_default_quorums({{"governor", test_key(0, kGovernorKey).public_key()}});
    roster = enact(first);
    while (nodes_.size() < size) add_node();
  }

  // Makes `next` the committed successor of the roster that was enacted last. Gives it to no node.
  std::shared_ptr<const ledger::Roster> enact(ledger::Roster& next) {
    next.version = enacted_ ? enacted_->version + 1 : 1;
    next.parent = {enacted_ ? enacted_->digest() : ledger::Digest{}, enacted_};
    next.signatures.clear();
    next.sign(test_key(0, kGovernorKey));
    for (const std::string& name : ledger::approval_of(next).members_missing)
      next.sign(test_key_of(*enacted_->find_present_or_former(name)));
    next.decisions.clear();
    next.commit = enacted_ ? std::optional{endorse(*enacted_, next.digest(), test_key_of)} : std::nullopt;
    return enacted_ = std::make_shared<const ledger::Roster>(next);
  }

  // For the nodes that start from now on. It takes a new version, unless no node has seen this one.
  void set_retention(Duration retention) {
    ledger::Roster next = *roster;
    next.retention = retention;
    if (seed_ == 0) enacted_ = nullptr;
    roster = enact(next);
  }
  // In place of the first roster, before any node has started.
  void found(ledger::Roster& first) {
    enacted_ = nullptr;
    roster = enact(first);
  }

  void add_node() {
    const store::Owner owner{roster->network, member_at(nodes_.size())};
    EXPECT_TRUE(format(nodes_.emplace_back().disk, {.owner = owner}).ok());
  }
  Node& node(std::size_t index) { return nodes_.at(index); }
  Engine& operator[](std::size_t index) { return *node(index).engine; }
  custody::State state(std::size_t index) { return (*this)[index].state(now); }
  // For the message of a failure.
  std::string story() {
    std::string text;
    for (std::size_t index = 0; index < nodes_.size(); ++index)
      text += fmt::format("m{}: {}\n{}", index, node(index).engine ? status(index).detail : "down",
                          node(index).log);
    return text;
  }
  ~TestNetwork() {
    if (testing::Test::HasFailure()) std::cout << story();
  }
  custody::Status status(std::size_t index) { return (*this)[index].status(now).custody; }

  void start(std::size_t index) {
    settings.multicast.self = member_at(index);
    Host host{node(index).disk, node(index), node(index).keys, roster, ++seed_};
    host.keys.push_back(test_key(index));
    host.slate = {node(index).slate,
                  [&slate = node(index).slate](ByteView bytes) { slate.assign(bytes.begin(), bytes.end()); }};
    auto engine = Engine::open(settings, std::move(host), now);
    ASSERT_TRUE(engine.ok()) << engine.status();
    node(index).engine = *std::move(engine);
  }
  void start_all() {
    for (std::size_t index = 0; index < nodes_.size(); ++index) start(index);
    for (std::size_t index = 0; index < nodes_.size(); ++index) ASSERT_TRUE(run_until_serving(index));
  }
  void kill(std::size_t index) {
    node(index).completions.clear();
    node(index).engine.reset();
    node(index).liar.reset();
  }
  // As on a signal.
  void stop(std::size_t index) { stop_with(index, Farewell::kHandingOver); }
  void stop_with(std::size_t index, Farewell farewell) {
    (*this)[index].retire(now, farewell);
    node(index).has_news = true;
    const Instant deadline = now + 5s;
    while (now < deadline && !(*this)[index].retired(now)) step();
    kill(index);
  }
  multicast::Multicast& turn_liar(std::size_t index) {
    kill(index);
    multicast::Group group{.pair_key = [](MemberId) { return multicast::PairKey{}; }};
    for (const ledger::Member& member : roster->members) group.members.push_back({member.id, member.weight});
    settings.multicast.self = member_at(index);
    node(index).liar = std::make_unique<multicast::Multicast>(settings.multicast, group, ++seed_, now);
    node(index).notes.clear();
    node(index).liar->write_notes_with([&node = node(index)](MemberId peer) { return node.notes[peer]; });
    return *node(index).liar;
  }
  // At once, and with every heartbeat from then on.
  void tell(std::size_t liar, std::size_t member, const custody::Note& note) {
    node(liar).notes[member_at(member)] = encode(note);
    node(liar).liar->hurry_note(member_at(member));
  }
  // As a second node with the origin's key would: in its present epoch, after what these members hold.
  ledger::Receipt save_at_clone(std::size_t origin, const Members& holders, std::uint64_t number,
                                std::string payload) {
    const MemberId id = member_at(origin);
    const ledger::Tip tip = status(holders.front()).streams.at(origin).tip;
    ledger::StreamState state = (*this)[holders.front()]
                                    .checkpoint(id, true)
                                    .value_or(ledger::Checkpoint{})
                                    .state(roster->network)
                                    .value();
    const ledger::HashedBatch hashed = sign_batch(
        roster->network, id, batch(origin, number, std::move(payload)), test_key(origin, kProducerKey));
    state.numbers.add(number_of(hashed.batch));
    state.roster_version = version_to_name(*roster, id);
    const ledger::HashedBlock block = seal_block({roster->network, id, status(origin).incarnation}, tip,
                                                 {&hashed, 1}, test_key(origin), state.terms());
    Bytes datagram;
    Writer writer{datagram};
    write_frame(writer, multicast::Chunk{multicast::Leg::kFanOut, id, tip.offset, block.bytes.view()});
    for (const std::size_t holder : holders) (*this)[holder].on_datagram({id, datagram, now}, now);
    run(40ms);
    return block.receipt(0);
  }
  void lose_power(std::size_t index) {
    kill(index);
    node(index).slate.clear();
    node(index).disk.lose_power();
  }
  void wipe(std::size_t index) {
    kill(index);
    node(index).disk.wipe();
  }
  void wipe_replicas(std::size_t index) {
    kill(index);
    for (const auto& [path, size] : node(index).disk.files()) {
      if (path.starts_with("replicas")) node(index).disk.lose_file(path);
    }
  }
  void rewind(std::size_t index, const store::MemoryFileSystem::Image& image) {
    kill(index);
    node(index).disk.restore(image);
  }
  // All that this member sends is nearly a second late.
  void make_late(std::size_t index) {
    passes = [this, index, held = std::deque<std::tuple<Instant, std::size_t, Bytes>>{}](
                 std::size_t from, std::size_t to, ByteView datagram) mutable {
      if (from == index) held.emplace_back(now + 950ms, to, Bytes(datagram.begin(), datagram.end()));
      for (; !held.empty() && std::get<Instant>(held.front()) <= now; held.pop_front()) {
        const auto& [due, receiver, bytes] = held.front();
        if (node(receiver).engine) (*this)[receiver].on_datagram({member_at(index), bytes, now}, now);
      }
      return from != index;
    };
  }
  // Nothing passes between these and the others.
  void isolate(const Members& side) { side_ = {side.begin(), side.end()}; }
  void heal() { side_.clear(); }
  // From now on, the part of each stream that can pass grows from its beginning at this rate.
  void trickle(Offset bytes_per_second) {
    passes = [this, bytes_per_second, began_at = now](std::size_t, std::size_t, ByteView datagram) {
      const auto allowed =
          static_cast<Offset>(static_cast<double>(bytes_per_second) * ratio(now - began_at, 1s));
      for (Reader in{datagram}; in.left() > 0;) {
        const multicast::Frame frame = multicast::read_frame(in).value();
        const auto* chunk = std::get_if<multicast::Chunk>(&frame);
        if (chunk && chunk->offset > allowed) return false;
      }
      return true;
    };
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end;) step();
  }
  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    for (const Instant end = now + 60s; now < end && !condition();) step();
    return condition();
  }
  [[nodiscard]] bool run_until_serving(std::size_t index) {
    return run_until([&] { return state(index) == custody::State::kServing; });
  }

  ledger::Batch batch(std::size_t origin, std::uint64_t number, std::string payload) const {
    return sign_batch(roster->network, member_at(origin),
                      {.producer_sequence = number, .payload = Slice::adopt(std::move(payload))},
                      test_key(origin, kProducerKey))
        .batch;
  }
  Reply offer(std::size_t origin, ledger::Batch batch, Duration patience = 2s) {
    const auto reply = std::make_shared<std::optional<custody::Outcome>>();
    const auto on_outcome = [reply, &node = node(origin)](custody::Outcome outcome) {
      if (auto* saved = std::get_if<custody::Saved>(&outcome); saved && !node.keeps_holds)
        saved->hold.reset();
      *reply = std::move(outcome);
    };
    node(origin).has_news = true;
    (*this)[origin].submit(std::move(batch), now + patience, on_outcome, now);
    return reply;
  }
  custody::Outcome submit(std::size_t origin, ledger::Batch batch) {
    const Reply reply = offer(origin, std::move(batch));
    EXPECT_TRUE(run_until([&] { return reply->has_value(); }));
    return reply->value();
  }
  ledger::Receipt save(std::size_t origin, std::uint64_t number, std::string payload) {
    const custody::Outcome outcome = submit(origin, batch(origin, number, std::move(payload)));
    if (const auto* saved = std::get_if<custody::Saved>(&outcome)) return saved->receipt;
    ADD_FAILURE() << "refused: " << describe(std::get<custody::Refusal>(outcome).reason);
    return {};
  }
  std::optional<custody::Reason> refusal(std::size_t origin, ledger::Batch batch) {
    const custody::Outcome outcome = submit(origin, std::move(batch));
    const auto* refusal = std::get_if<custody::Refusal>(&outcome);
    return refusal ? std::optional{refusal->reason} : std::nullopt;
  }

  absl::Status commit(std::size_t node, const std::string& consumer, const ledger::Cursor& cursor,
                      custody::Rewind rewind = custody::Rewind::kRefused) {
    std::optional<absl::Status> result;
    (*this)[node].commit(
        consumer, cursor, [&](absl::Status status) { result = std::move(status); }, now,
        custody::Scope::kAllStreams, rewind);
    while (!result) step();
    return *result;
  }
  absl::StatusOr<ledger::Cursor> resume(std::size_t node, const std::string& consumer,
                                        const custody::Interest& interest = {}) {
    std::optional<absl::StatusOr<ledger::Cursor>> result;
    (*this)[node].resume(
        consumer, interest, [&](auto cursor) { result = std::move(cursor); }, now);
    while (!result) step();
    return *result;
  }

  // All that a new subscriber gets of one stream now.
  absl::StatusOr<Payloads> read(std::size_t reader, std::size_t origin, ledger::Position from = {}) {
    const auto subscription =
        (*this)[reader].delivery().subscribe({{member_at(origin)}, {{{member_at(origin), from}}}}, [] {});
    Payloads payloads;
    for (;;) {
      const auto reading = subscription->read(1000);
      TALLYRUN_TRY(reading);
      if (reading->empty()) return payloads;
      for (const custody::Run& run : reading->runs) {
        for (const ledger::Batch& batch : run.batches) payloads.emplace_back(as_text(batch.payload.view()));
      }
    }
  }
  // The same for one that reads only what is committed.
  Payloads read_committed(std::size_t reader, std::size_t origin) {
    const auto subscription =
        (*this)[reader].delivery().subscribe({.origins = {member_at(origin)}, .committed = true}, [] {});
    Payloads payloads;
    for (auto reading = subscription->read(SIZE_MAX); reading.ok() && !reading->runs.empty();
         reading = subscription->read(SIZE_MAX)) {
      for (const custody::Run& run : reading->runs) {
        for (const ledger::Batch& batch : run.batches) payloads.emplace_back(as_text(batch.payload.view()));
      }
    }
    return payloads;
  }
  [[nodiscard]] bool run_until_committed(const Members& readers, std::size_t origin,
                                         const Payloads& payloads) {
    return std::ranges::all_of(readers, [&](std::size_t reader) {
      return run_until([&] { return read_committed(reader, origin) == payloads; });
    });
  }
  // All that a new subscriber to every stream gets now.
  custody::Reading read_all(std::size_t reader, const ledger::Cursor& from = {}) {
    const auto subscription = (*this)[reader].delivery().subscribe({.cursor = from}, [] {});
    for (custody::Reading all;;) {
      const custody::Reading next = subscription->read(SIZE_MAX).value();
      if (next.empty()) return all;
      all.runs.insert(all.runs.end(), next.runs.begin(), next.runs.end());
      all.faults.insert(all.faults.end(), next.faults.begin(), next.faults.end());
    }
  }
  [[nodiscard]] bool run_until_read(const Members& readers, std::size_t origin, const Payloads& payloads,
                                    ledger::Position from = {}) {
    return std::all_of(readers.begin(), readers.end(), [&](std::size_t reader) {
      return run_until([&] { return read(reader, origin, from).value_or(Payloads{}) == payloads; });
    });
  }
  // Of a closed stream, whose subscribers are told the end after its last batch.
  [[nodiscard]] bool run_until_read_to_end(const Members& readers, std::size_t origin,
                                           const Payloads& payloads) {
    return std::ranges::all_of(readers, [&](std::size_t reader) {
      const auto subscription = (*this)[reader].delivery().subscribe({{member_at(origin)}}, [] {});
      Payloads got;
      const bool has_ended = run_until([&] {
        const auto reading = subscription->read(SIZE_MAX);
        for (const custody::Run& run : reading.value_or(custody::Reading{}).runs) {
          for (const ledger::Batch& batch : run.batches) got.emplace_back(as_text(batch.payload.view()));
        }
        return absl::IsNotFound(reading.status());
      });
      return has_ended && got == payloads;
    });
  }
  [[nodiscard]] bool run_until_held(std::size_t holder, std::size_t origin, ledger::Sequence next) {
    return run_until([&] { return status(holder).streams.at(origin).tip.next_sequence >= next; });
  }
  [[nodiscard]] bool run_until_trimmed(std::size_t holder, std::size_t origin, ledger::Sequence first) {
    return run_until([&] { return status(holder).streams.at(origin).first_sequence == first; });
  }

 private:
  struct Flight {
    Instant arrives;
    std::size_t from, to;
    Slice datagram;
  };

  void step() {
    now += 2ms;
    for (; !flights_.empty() && flights_.front().arrives <= now; flights_.pop_front()) {
      const auto& [arrives, from, to, datagram] = flights_.front();
      if (to >= nodes_.size() || side_.contains(from) != side_.contains(to)) continue;
      if (!passes(from, to, datagram.view())) continue;
      const Arrival arrival{member_at(from), datagram.view(), arrives};
      node(to).has_news = true;
      if (node(to).engine) node(to).engine->on_datagram(arrival, now);
      if (node(to).liar) node(to).liar->on_datagram(arrival, now);
    }
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      if (node(index).engine) poll(index);
      if (!node(index).liar) continue;
      const multicast::Actions actions = node(index).liar->poll(now);
      send(index, actions.trains);
      node(index).on_liar_polled(actions);
    }
  }

  void poll(std::size_t index) {
    const bool has_news = std::exchange(node(index).has_news, false) || !node(index).completions.empty();
    if (polls_only_when_due && !has_news && now < (*this)[index].next_deadline()) return;
    ++node(index).polls;
    for (custody::Completion& completion : std::exchange(node(index).completions, {})) completion(now);
    const Output output = (*this)[index].poll(now);
    for (const custody::Notice& notice : output.notices) node(index).log += notice.text + "\n";
    node(index).restarting.insert(output.restarting.begin(), output.restarting.end());
    node(index).outdated.insert(output.outdated.begin(), output.outdated.end());
    send(index, output.trains);
  }

  void send(std::size_t index, std::span<const Train> trains) {
    for (const Train& train : trains) {
      for (std::size_t at = 0; at < train.count(); ++at)
        flights_.push_back({now + 10ms, index, index_of(train.to), train.datagram(at)});
    }
  }

  std::shared_ptr<const ledger::Roster> enacted_;
  std::deque<Node> nodes_;
  std::deque<Flight> flights_;
  std::set<std::size_t> side_;
  std::uint64_t seed_ = 0;
};

}  // namespace tallyrun::engine
