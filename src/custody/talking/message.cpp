// message       = 0 chain_query | 1 chain_reply | 2 seal seal (a fork) | 3 request | 4 fragment
//               | 5 confirmations | 6 signature:64 (an endorsement)
//               | 7 roster_version (to a removed member) | 8 roster_version digest:32
//               | 9 incarnation (where does it end?) | 10 incarnation end
// chain_query   = origin height hash:32
// chain_reply   = chain_query synced floor promised (0 | 1 if it agrees | 2 seal)
// request       = subject from since
// fragment      = subject version size from length bytes
// subject       = (0 roster | 1 floor | 2 proposal) origin
// confirmations = salt:8 count (origin tag:8)* wants_reply
// Fields without a size are varints.
#include "custody/talking/message.h"

namespace tallyrun::custody {
namespace {

MemberId read_member(Reader& reader) { return member_at(reader.varint(UINT16_MAX)); }

void write(Writer& writer, const ChainQuery& query) {
  writer.varints({index_of(query.origin), query.landmark.height});
  writer.bytes(query.landmark.hash);
}

ChainQuery read_chain_query(Reader& reader) {
  return {read_member(reader), {reader.varint(), reader.array<sizeof(ledger::Digest)>()}};
}

void write(Writer& writer, const ChainReply& reply) {
  write(writer, reply.query);
  writer.varints({reply.synced, reply.floor, reply.promised});
  writer.varint(reply.instead ? 2 : reply.agrees ? 1 : 0);
  if (reply.instead) ledger::write_seal(writer, *reply.instead);
}

ChainReply read_chain_reply(Reader& reader) {
  ChainReply reply{.query = read_chain_query(reader),
                   .synced = reader.varint(),
                   .floor = reader.varint(),
                   .promised = reader.varint()};
  const std::uint64_t finding = reader.varint(2);
  reply.agrees = finding == 1;
  if (finding == 2) reply.instead = ledger::read_seal(reader);
  return reply;
}

void write(Writer& writer, const Fork& fork) { write_fork(writer, fork); }

void write(Writer& writer, Subject subject) {
  writer.varints({static_cast<std::uint64_t>(subject.kind), index_of(subject.origin)});
}

Subject read_subject(Reader& reader) {
  return {static_cast<Subject::Kind>(reader.varint(2)), read_member(reader)};
}

void write(Writer& writer, const FragmentRequest& request) {
  write(writer, request.subject);
  writer.varints({request.from, request.since});
}

void write(Writer& writer, const Fragment& fragment) {
  write(writer, fragment.subject);
  writer.varints({fragment.version, fragment.size, fragment.from});
  writer.sized_bytes(fragment.bytes);
}

Fragment read_fragment(Reader& reader) {
  Fragment fragment{read_subject(reader), reader.varint(), reader.varint(), reader.varint()};
  const ByteView bytes = reader.sized_bytes();
  fragment.bytes.assign(bytes.begin(), bytes.end());
  return fragment;
}

void write(Writer& writer, const Confirmations& confirmations) {
  writer.fixed(confirmations.salt);
  writer.varint(confirmations.proposals.size());
  for (const auto& [origin, tag] : confirmations.proposals) {
    writer.varint(index_of(origin));
    writer.fixed(tag);
  }
  writer.varint(confirmations.wants_reply);
}

Confirmations read_confirmations(Reader& reader) {
  Confirmations confirmations{reader.fixed<std::uint64_t>()};
  for (auto left = reader.varint(Confirmations::kStreamsMax); left > 0 && reader.ok(); --left) {
    const MemberId origin = read_member(reader);
    confirmations.proposals[origin] = reader.fixed<Confirmations::Tag>();
  }
  confirmations.wants_reply = reader.varint(1) == 1;
  return confirmations;
}

void write(Writer& writer, const Endorsement& endorsement) { writer.bytes(endorsement.signature); }

void write(Writer& writer, const Removal& removal) { writer.varint(removal.roster_version); }

void write(Writer& writer, const RosterDigest& roster) {
  writer.varint(roster.version);
  writer.bytes(roster.digest);
}

void write(Writer& writer, const IncarnationQuery& query) { writer.varint(query.incarnation); }

void write(Writer& writer, const IncarnationEnd& reply) { writer.varints({reply.incarnation, reply.end}); }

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
      return read_confirmations(reader);
    case 6:
      return Endorsement{reader.array<sizeof(ledger::Signature)>()};
    case 7:
      return Removal{reader.varint()};
    case 8:
      return RosterDigest{reader.varint(), reader.array<sizeof(ledger::Digest)>()};
    case 9:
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
