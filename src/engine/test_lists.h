// What a member in place of an engine needs in order to lie about trimming.
#pragma once

#include "engine/test_network.h"
#include "ledger/watermarks.h"

namespace tallyrun::engine {

// As the counter in a note, so that the list is always fetched.
inline constexpr std::uint64_t kUnheardOf = UINT32_MAX;

// Answers a request for lists or a checkpoint. The floors are that checkpoint, and are signed with `key`
// whoever they name. Each answer is newer than the last.
inline void answer_with(TestNetwork& network, std::size_t liar, MemberId peer,
                        const custody::FragmentRequest& request, const ledger::Checkpoint& floor,
                        std::vector<ledger::Watermark> watermarks, const ledger::SigningKey& key) {
  const auto signed_list = [&]<typename Entry>(std::vector<Entry> streams) {
    const auto counter = static_cast<std::uint64_t>(network.now.time_since_epoch().count());
    ledger::SignedList<Entry> list{request.subject.origin, 1, {0, UINT32_MAX, counter}, std::move(streams)};
    list.signature = key.sign(list.digest(network.roster->network));
    return encode(list);
  };
  std::vector<ledger::VoterFloor> floors(index_of(floor.origin) + 1);
  floors.back() = {floor.tip, UINT64_MAX};
  using Kind = custody::Subject::Kind;
  const Kind kind = request.subject.kind;
  const Bytes document = kind == Kind::kWatermarks ? signed_list(std::move(watermarks))
                         : kind == Kind::kFloors   ? signed_list(std::move(floors))
                                                   : encode(floor);
  network.node(liar).liar->send_message(
      peer, encode(custody::Fragment{request.subject, 1, document.size(), 0, document}));
}

// That liar names this floor to the member from now on, and serves it.
inline void offer_floor(TestNetwork& network, std::size_t liar, std::size_t member,
                        const ledger::Checkpoint& floor,
                        std::function<ledger::SigningKey(MemberId signer)> key_of = nullptr) {
  network.node(liar).on_liar_polled = [=, &network](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      if (const auto* request = std::get_if<custody::FragmentRequest>(&message))
        answer_with(network, liar, peer, *request, floor, {},
                    key_of ? key_of(request->subject.origin) : test_key(liar));
    }
  };
  network.tell(liar, member, {.floors = kUnheardOf});
}

inline bool carries_fragment(ByteView datagram, custody::Subject::Kind kind) {
  return std::ranges::any_of(messages_in(datagram), [kind](const custody::Message& message) {
    const auto* fragment = std::get_if<custody::Fragment>(&message);
    return fragment != nullptr && fragment->subject.kind == kind;
  });
}

// From now on such fragments are lost, but nothing that shares a datagram with them.
inline void lose_fragments(TestNetwork& network, custody::Subject::Kind kind,
                           std::function<bool(std::size_t from, std::size_t to)> is_lost) {
  network.passes = [=, &network](std::size_t from, std::size_t to, ByteView datagram) {
    if (!is_lost(from, to) || !network.node(to).engine) return true;
    Bytes rest;
    Writer writer{rest};
    for (Reader in{datagram}; in.left() > 0;) {
      const std::size_t begin = datagram.size() - in.left();
      std::ignore = multicast::read_frame(in);
      const ByteView frame = datagram.subspan(begin, datagram.size() - in.left() - begin);
      if (!carries_fragment(frame, kind)) writer.bytes(frame);
    }
    if (rest.size() == datagram.size()) return true;
    if (!rest.empty()) network[to].on_datagram({member_at(from), rest, network.now}, network.now);
    return false;
  };
}

}  // namespace tallyrun::engine
