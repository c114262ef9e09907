// Three live engines with saved and trimmed history, and whatever a fourth member says to them meanwhile.
//   input = (action:1 member:1 length bytes)*
#include <fmt/format.h>

#include <bitset>

#include "custody/talking/message.h"
#include "engine/test_network.h"
#include "fuzz/target.h"
#include "ledger/roster_codec.h"
#include "ledger/watermarks.h"
#include "multicast/wire/frames.h"

namespace tallyrun::fuzz {
namespace {

using namespace custody;
using engine::TestNetwork;

constexpr std::size_t kHonest = 3, kLiar = 3, kActionsMax = 40;

enum class Action : std::uint8_t { kNote, kMessage, kDocument, kDatagram, kWait, kRestart, kWipe, kCount };

// Each stream has "a" below its floor. The honest ones have "b" above it, which the liar never confirms.
struct Past {
  Past() {
    network.set_retention(1s);
    network.start_all();
    for (std::size_t origin = 0; origin <= kLiar; ++origin) network.save(origin, 1, "a");
    network.run(15s);
    network.kill(kLiar);
    for (std::size_t origin = 0; origin < kHonest; ++origin) network.save(origin, 2, "b");
    network.run(2s);
  }

  TestNetwork network{kHonest + 1};
};

TestNetwork& past() {
  static Past past;
  return past.network;
}

class Story {
 public:
  Story() {
    network_.set_retention(1s);
    network_.polls_only_when_due = true;
    for (std::size_t member = 0; member < kHonest; ++member) {
      network_.rewind(member, *past().node(member).disk.snapshot());
      network_.start(member);
    }
    network_.node(kLiar).on_liar_polled = std::bind_front(&Story::answer, this);
  }

  void act(Action action, std::size_t member, ByteView bytes) {
    const Bytes text{bytes.begin(), bytes.end()};
    const MemberId to = member_at(member);
    if (action == Action::kNote) {
      network_.node(kLiar).notes[to] = text;
      liar_.hurry_note(to);
    }
    if (action == Action::kMessage) liar_.send_message(to, text);
    if (action == Action::kDocument) document_ = text;
    if (action == Action::kDatagram)
      network_[member].on_datagram({member_at(kLiar), bytes, network_.now}, network_.now);
    if (action == Action::kWipe) was_wiped_.set(member), network_.wipe(member);
    if (action == Action::kRestart) network_.kill(member);
    if (!network_.node(member).engine) network_.start(member);
    network_.run(action == Action::kWait ? 300ms : 14ms);
  }

  void expect_no_harm() {
    for (std::size_t member = 0; member < kHonest; ++member) {
      TALLYRUN_CHECK(was_wiped_[member] || network_.state(member) != State::kRecovering);
      const std::vector<StreamStatus> streams = network_.status(member).streams;
      for (std::size_t origin = 0; origin < kHonest; ++origin) {
        TALLYRUN_CHECK(!streams[origin].forked && streams[origin].tip.next_sequence <= 3);
        TALLYRUN_CHECK(was_wiped_[member] || streams[origin].tip.next_sequence == 3);
      }
    }
  }

 private:
  // Its notes agree to each start, whose incarnation no input could guess. Its document is any that is asked
  // for.
  void answer(const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.notes) {
      const std::optional<Note> heard = parse_note(text);
      std::optional<Note> own = parse_note(network_.node(kLiar).notes[peer]);
      if (!heard || heard->settled || !own) continue;
      if (std::exchange(own->echo.epoch, heard->pulse.epoch) != heard->pulse.epoch)
        network_.tell(kLiar, index_of(peer), *own);
    }
    for (const auto& [peer, text] : actions.messages) {
      const Message message = parse_message(text).value();
      if (const auto* request = std::get_if<FragmentRequest>(&message))
        liar_.send_message(peer, encode(Fragment{request->subject, 1, document_.size(), 0, document_}));
    }
  }

  TestNetwork network_{kHonest + 1};
  multicast::Multicast& liar_ = network_.turn_liar(kLiar);
  Bytes document_;
  std::bitset<kHonest> was_wiped_;
};

Bytes step(Action action, const Bytes& bytes = {}) {
  Bytes input{static_cast<std::uint8_t>(action), 0};
  Writer{input}.sized_bytes(bytes);
  return input;
}

Bytes say(const Message& message) { return step(Action::kMessage, encode(message)); }

Bytes frame(const multicast::Frame& frame) {
  Bytes datagram;
  Writer writer{datagram};
  write_frame(writer, frame);
  return step(Action::kDatagram, datagram);
}

}  // namespace

std::vector<Bytes> examples() {
  bytes_for_any_input = 64 << 20;
  const MemberId honest = member_at(1), liar = member_at(kLiar);
  const ledger::Checkpoint end = past()[0].checkpoint(honest, true).value();
  const ledger::Checkpoint own = past()[0].checkpoint(liar, true).value();
  const ledger::Incarnation next = own.seal.incarnation + 1;
  const ledger::HashedBlock block =
      seal_block({past().roster->network, liar, next}, own.tip, {}, engine::test_key(kLiar), own.seal.terms);
  const ChainQuery query{honest, Landmark::at(end.tip)};
  const KeepingQuery crowd{std::vector(KeepingQuery::kStreamsMax, honest)};

  const Bytes wait = step(Action::kWait), agree = step(Action::kNote, encode(Note{}));
  const auto offer = [](const Note& note, const Bytes& document) {
    return std::vector{step(Action::kDocument, document), step(Action::kNote, encode(note))};
  };
  const auto signed_list = [&]<typename Entry>(const Entry& entry) {
    ledger::SignedList<Entry> list{liar, 1, {0, next, 1}, std::vector(kHonest, entry)};
    list.signature = engine::test_key(kLiar).sign(list.digest(past().roster->network));
    return encode(list);
  };
  const std::vector<std::vector<Bytes>> stories{
      {say(query), say(ChainReply{query, true, end.seal, 1000, 2}), say(Fork{own.seal, end.seal})},
      {say(crowd), say(KeepingQuery{{liar}}), say(Keeping{next, {{honest, {2, 3, 2}}}})},
      {say(FragmentRequest{}), say(RosterDigest{1}), say(BranchQuery{}), say(BranchReply{})},
      {say(OrphanOffer{{1}}), say(OrphanVerdict{{1}, true})},
      {frame(multicast::Chunk{multicast::Leg::kFanOut, liar, own.tip.offset, block.bytes.view()}),
       frame(multicast::Request{honest, {0, 1000}}), frame(multicast::Have{honest, 1000})},
      offer({.roster_version = 2}, encode(*past().roster)),
      offer({.floor = 2, .floor_held = 2}, encode(end)),
      offer({.pulse = {next, 1}, .watermarks = 1},
            signed_list(ledger::Watermark{end.tip.height, end.tip.mark, 3})),
      offer({.pulse = {next, 1}, .floors = 1}, signed_list(ledger::VoterFloor{end.tip, end.tip.height, 3})),
      offer({.pulse = {next, UINT64_MAX}, .saved = 2, .hurry = true}, {}),
      {step(Action::kWipe), step(Action::kNote, encode(Note{.held = {1000}}))}};

  std::vector<Bytes> inputs;
  for (const std::vector<Bytes>& story : stories) {
    Writer writer{inputs.emplace_back()};
    for (const std::vector<Bytes>& part : {{agree, wait}, story, {wait}})
      for (const Bytes& action : part) writer.bytes(action);
  }
  return inputs;
}

void check(ByteView input) {
  Story story;
  Reader reader{input};
  for (std::size_t count = 0; count < kActionsMax && reader.left() > 0; ++count) {
    const auto action = Action(reader.fixed<std::uint8_t>() % static_cast<std::uint8_t>(Action::kCount));
    const std::size_t member = reader.fixed<std::uint8_t>() % kHonest;
    const std::size_t size_max = streams::kMessageBytesMax - (action == Action::kDocument ? 40 : 0);
    const std::size_t size = reader.varint();
    const ByteView bytes = reader.bytes(std::min({size, size_max, reader.left()}));
    if (!reader.ok()) break;
    story.act(action, member, bytes);
  }
  story.expect_no_harm();
}

}  // namespace tallyrun::fuzz
