// Notes and messages from peers, and the record that custody keeps on disk.
#include "custody/keeping/memory.h"
#include "custody/talking/message.h"
#include "custody/talking/note.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  using namespace custody;
  const ledger::Seal seal = sample_blocks(1).front().seal();
  Memory memory{.incarnation = 9, .peers = {{.promised = 4}}, .forks = {{member_at(0), {seal, seal}}}};
  memory.consumers["ledger"].cursor.positions[member_at(1)] = {3, 5};
  return {encode(Note{.counter = 3, .claim = Claim{8, 100}, .answer = Answer{.end = 100}}),
          encode(Message{ChainQuery{member_at(1), {2, 3}}}),
          encode(Message{ChainReply{.instead = seal}}),
          encode(Message{Fork{seal, seal}}),
          encode(Message{FragmentRequest{member_at(1), 900}}),
          encode(Message{Confirmations{{{member_at(1), {2, 1}}}, true}}),
          encode(Message{GapQuery{{{member_at(1), 2}}}}),
          encode(Message{GapReply{{{member_at(1), {2, GapReply::Finding::kTrimmed}}}}}),
          encode(Message{Fragment{.version = 2, .size = 3, .bytes = {1, 2, 3}}}),
          encode(memory)};
}

void check(ByteView input) {
  check_round_trip(input, custody::parse_note);
  check_round_trip(input, custody::parse_message);
  check_round_trip(input, custody::parse_memory);
}

}  // namespace tallyrun::fuzz
