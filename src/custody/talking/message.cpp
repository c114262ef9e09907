// message       = 0 chain_query | 1 chain_reply | 2 seal seal (a fork) | 3 request | 4 fragment
//               | 5 confirmations | 6 gap_query | 7 gap_reply
//               | 8 roster_version (to a removed member) | 9 roster_version digest:32
//               | 10 incarnation (where does it end?) | 11 incarnation end
// chain_query   = origin height mark:8
// chain_reply   = chain_query synced checkpoint promised (0 | 1 if it agrees | 2 seal)
// request       = subject from since
// fragment      = subject version size from length bytes
// confirmations = count (origin confirmed trimmed)* wants_reply
// gap_query     = count (origin offset)*
// gap_reply     = count (origin offset (0 not trimmed | 1 cannot say | 2 checkpoint_digest:32))*
// Fields without a size are varints. A subject is 0 for the roster, or 1 + a checkpoint's origin.
#include "custody/talking/message.h"

namespace tallyrun::custody {
namespace {

void write(Writer& writer, const ChainQuery& query) {
  writer.varint(index_of(query.origin));
  writer.varint(query.landmark.height);
  writer.fixed(query.landmark.mark);
}

ChainQuery read_chain_query(Reader& reader) {
  return {member_at(reader.varint(UINT16_MAX)), {reader.varint(), reader.fixed<ledger::Mark>()}};
}

void write(Writer& writer, const ChainReply& reply) {
  write(writer, reply.query);
  writer.varint(reply.synced);
  writer.varint(reply.checkpoint);
  writer.varint(reply.promised);
  writer.varint(reply.instead ? 2 : reply.agrees ? 1 : 0);
  if (reply.instead) ledger::write_seal(writer, *reply.instead);
}

ChainReply read_chain_reply(Reader& reader) {
  ChainReply reply{.query = read_chain_query(reader),
                   .synced = reader.varint(),
                   .checkpoint = reader.varint(),
                   .promised = reader.varint()};
  const std::uint64_t finding = reader.varint(2);
  reply.agrees = finding == 1;
  if (finding == 2) reply.instead = ledger::read_seal(reader);
  return reply;
}

void write(Writer& writer, const Fork& fork) { write_fork(writer, fork); }

void write_subject(Writer& writer, Subject subject) { writer.varint(subject ? index_of(*subject) + 1 : 0); }

Subject read_subject(Reader& reader) {
  const std::uint64_t code = reader.varint(UINT16_MAX + 1);
  return code == 0 ? Subject{} : member_at(code - 1);
}

void write(Writer& writer, const FragmentRequest& request) {
  write_subject(writer, request.subject);
  writer.varint(request.from);
  writer.varint(request.since);
}

void write(Writer& writer, const Fragment& fragment) {
  write_subject(writer, fragment.subject);
  for (const std::uint64_t field : {fragment.version, fragment.size, fragment.from}) writer.varint(field);
  writer.sized_bytes(fragment.bytes);
}

Fragment read_fragment(Reader& reader) {
  Fragment fragment{read_subject(reader), reader.varint(), reader.varint(), reader.varint()};
  const ByteView bytes = reader.sized_bytes();
  fragment.bytes.assign(bytes.begin(), bytes.end());
  return fragment;
}

void write(Writer& writer, std::uint64_t number) { writer.varint(number); }

std::uint64_t read_number(Reader& reader) { return reader.varint(); }

void write(Writer& writer, const Confirmations::Heights& heights) {
  writer.varint(heights.confirmed);
  writer.varint(heights.trimmed);
}

Confirmations::Heights read_heights(Reader& reader) { return {reader.varint(), reader.varint()}; }

void write(Writer& writer, const GapReply::Answer& answer) {
  writer.varint(answer.from);
  writer.varint(static_cast<std::uint64_t>(answer.finding));
  if (answer.finding >= GapReply::Finding::kTrimmed) writer.bytes(answer.checkpoint);
}

GapReply::Answer read_gap_answer(Reader& reader) {
  GapReply::Answer answer{reader.varint(), static_cast<GapReply::Finding>(reader.varint(3))};
  if (answer.finding >= GapReply::Finding::kTrimmed)
    answer.checkpoint = reader.array<sizeof(ledger::Digest)>();
  return answer;
}

template <typename Value>
void write_by_origin(Writer& writer, const std::map<MemberId, Value>& values) {
  writer.varint(values.size());
  for (const auto& [origin, value] : values) {
    writer.varint(index_of(origin));
    write(writer, value);
  }
}

template <typename Value>
std::map<MemberId, Value> read_by_origin(Reader& reader, std::size_t count_max,
                                         Value (*read_value)(Reader&)) {
  std::map<MemberId, Value> values;
  for (auto left = reader.varint(count_max); left > 0 && reader.ok(); --left) {
    const MemberId origin = member_at(reader.varint(UINT16_MAX));
    values[origin] = read_value(reader);
  }
  return values;
}

void write(Writer& writer, const Confirmations& confirmations) {
  write_by_origin(writer, confirmations.heights);
  writer.varint(confirmations.wants_reply);
}

void write(Writer& writer, const GapQuery& query) { write_by_origin(writer, query.gaps); }

void write(Writer& writer, const GapReply& reply) { write_by_origin(writer, reply.answers); }
void write(Writer& writer, const Removal& removal) { writer.varint(removal.roster_version); }

void write(Writer& writer, const RosterDigest& roster) {
  writer.varint(roster.version);
  writer.bytes(roster.digest);
}

void write(Writer& writer, const IncarnationQuery& query) { writer.varint(query.incarnation); }

void write(Writer& writer, const IncarnationEnd& reply) {
  writer.varint(reply.incarnation);
  writer.varint(reply.end);
}

Message read_message(Reader& reader) {
  switch (reader.varint(std::variant_size_v<Message> - 1)) {
    case 0:
      return read_chain_query(reader);
    case 1:
      return read_chain_reply(reader);
    case 2:
      return read_fork(reader);
    case 3:
      return FragmentRequest{read_subject(reader), reader.varint(), reader.varint()};
    case 4:
      return read_fragment(reader);
    case 5:
      return Confirmations{read_by_origin(reader, Confirmations::kStreamsMax, read_heights),
                           reader.varint(1) == 1};
    case 6:
      return GapQuery{read_by_origin(reader, GapQuery::kStreamsMax, read_number)};
    case 7:
      return GapReply{read_by_origin(reader, GapReply::kStreamsMax, read_gap_answer)};
    case 8:
      return Removal{reader.varint()};
    case 9:
      return RosterDigest{reader.varint(), reader.array<sizeof(ledger::Digest)>()};
    case 10:
      return IncarnationQuery{reader.varint()};
    default:
      return IncarnationEnd{reader.varint(), reader.varint()};
  }
}

}  // namespace

Bytes encode(const Message& message) {
  Bytes bytes;
  Writer writer{bytes};
  writer.varint(message.index());
  std::visit([&](const auto& contents) { write(writer, contents); }, message);
  return bytes;
}

std::optional<Message> parse_message(ByteView bytes) {
  Reader reader{bytes};
  Message message = read_message(reader);
  if (!reader.done()) return std::nullopt;
  return message;
}

}  // namespace tallyrun::custody
