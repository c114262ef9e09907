// Notes and messages from peers, and the records that custody keeps on disk.
#include "custody/keeping/migration.h"
#include "custody/keeping/records.h"
#include "custody/keeping/untagged.h"
#include "custody/talking/message.h"
#include "custody/talking/note.h"
#include "fuzz/samples.h"
#include "fuzz/target.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  using namespace custody;
  const ledger::Seal seal = sample_blocks(1).front().seal();
  Memory memory;
  memory.forks[member_at(0)] = {seal, seal};
  memory.consumers.named["ledger"].cursor.positions[member_at(1)] = {3, 5};
  return {encode(Note{.pulse = {8, 100}, .saved = 3}),
          encode(Message{ChainQuery{member_at(1), {2, {3}}}}),
          encode(Message{ChainReply{.instead = seal}}),
          encode(Message{Fork{seal, seal}}),
          encode(Message{FragmentRequest{{Subject::Kind::kFloors, member_at(1)}, 900}}),
          encode(Message{KeepingQuery{{member_at(1)}}}),
          encode(Message{Keeping{7, {{member_at(1), {2, 3, 4}}}}}),
          encode(Message{BranchReply{.proof = {{.promises = {{member_at(1), {}}}}}, .promises = 1}}),
          encode(Message{Fragment{.version = 2, .size = 3, .bytes = {1, 2, 3}}}),
          Bytes{0xc2, 0x3e, 0xff, 0xff, 0xff, 0x04},  // an unknown field that claims 10 MB
          encode_record(memory)};
}

void check(ByteView input) {
  check_round_trip(input, custody::parse_note);
  check_round_trip(input, custody::parse_message);
  if (const auto memory = custody::parse_record<custody::Memory>(input))
    TALLYRUN_CHECK(custody::parse_record<custody::Memory>(encode_record(*memory)) == memory);
  for (const std::string_view name : {"custody", "floors", "producers"})
    custody::migrate_record(name, custody::untagged::kFormat5, input).IgnoreError();
  custody::migrate_record("custody", custody::untagged::kFormat3, input).IgnoreError();
}

}  // namespace tallyrun::fuzz
