// Fields without a size are varints. Texts, floors and contents begin with their length.
//   chain      = (step | votes)+
//   votes      = "TRV1" roster_digest:32 (0 | 1 endorsement) count (decision endorsement)*
//   endorsement = phase decisions round count (voter_id signature:64)*
//   step       = ("TRR4" | "TRR5") contents count (key:32 signature:64)*
//   contents   = parent:32 network:16 [feature_level] version governance floor_bytes_per_second retention_ms
//                count lost_key_id* count replaced_digest:32* count member* [extensions]
//   governance = 0 | count (name key:32)* quorum recovery_quorum
//   member     = id former name address weight:f64 leaving count key:32* count producer*
//                count (retired_key:32 tip)* voter floor (0 | 1 end) [extensions]
//   end        = tip flags (1: trimmed) (2: last_read:32)
//   producer   = id name key:32 added_in (0 | revoked_in) flags (1: ratified_tip) (2: count rival_key:32*)
// A step leaves out the governance and the members that are as in its parent. Only format 5 has the parts in
// brackets. Its extensions (base/extensions.h) are left out while they have their defaults:
//   of the contents, 1: the quorum share's numerator and denominator; 2: the number of keepers;
//     3: longest_lag_ms longest_lag_bytes; 4: (height batches)* at which the order begins; 5: gaps_max;
//     6: the page from which the order is resumed
//   of a member, 1: count other_address*; 2, which is empty: it is suspended
// A new extension needs a new feature level, since nobody may follow a roster that it understands in part.
#include "ledger/roster_codec.h"

#include <fmt/format.h>

#include <cmath>

#include "base/extensions.h"
#include "base/struct_codec.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_log.h"

namespace tallyrun::ledger {
namespace {

using Shared = std::shared_ptr<const Roster>;

constexpr std::uint64_t kRatified = 1, kHasRivals = 2;
constexpr std::uint64_t kTrimmed = 1, kHasLastRead = 2;
constexpr std::uint64_t kQuorumShareTag = 1, kKeepersTag = 2, kLongestLagTag = 3, kOrderTag = 4, kGapsTag = 5;
constexpr std::uint64_t kResumedTag = 6;
constexpr std::uint64_t kOtherAddressesTag = 1, kSuspendedTag = 2;
constexpr std::string_view kMagicStem = kRosterMagic.substr(0, kRosterMagic.size() - 1);
constexpr std::string_view kVotesMagic = "TRV1";

// Each entry holds a key, which bounds what a false count can make us allocate.
std::size_t read_count(Reader& reader) { return reader.varint(reader.left() / sizeof(PublicKey)); }

PublicKey read_key(Reader& reader) { return {reader.array<sizeof(PublicKey)>()}; }

void write_keys(Writer& writer, std::span<const PublicKey> keys) {
  writer.varint(keys.size());
  for (const PublicKey& key : keys) writer.bytes(key);
}

std::vector<PublicKey> read_keys(Reader& reader) {
  std::vector<PublicKey> keys(read_count(reader));
  for (PublicKey& key : keys) key = read_key(reader);
  return keys;
}

void write_governance(Writer& writer, const Governance& governance) {
  writer.varint(governance.governors.size());
  for (const Governor& governor : governance.governors) {
    writer.sized_bytes(as_bytes(governor.name));
    writer.bytes(governor.key);
  }
  writer.varint(governance.quorum);
  writer.varint(governance.recovery_quorum);
}

void read_governance(Reader& reader, Governance& governance) {
  const std::size_t count = read_count(reader);
  if (count == 0) return;
  governance.governors.resize(count);
  for (Governor& governor : governance.governors)
    governor = {std::string{as_text(reader.sized_bytes())}, read_key(reader)};
  governance.quorum = reader.varint(UINT32_MAX);
  governance.recovery_quorum = reader.varint(UINT32_MAX);
}

void write_member(Writer& writer, const Member& member) {
  writer.sized_bytes(as_bytes(member.name));
  writer.sized_bytes(as_bytes(member.address));
  writer.fixed(std::bit_cast<std::uint64_t>(member.weight));
  writer.varint(member.leaving);
  write_keys(writer, member.keys);
  writer.varint(member.producers.size());
  for (const Producer& producer : member.producers) {
    writer.varint(static_cast<std::uint32_t>(producer.id));
    writer.sized_bytes(as_bytes(producer.name));
    writer.bytes(producer.key);
    writer.varint(producer.added_in);
    writer.varint(producer.revoked_in.value_or(0));
    writer.varint((producer.ratified != Tip{} ? kRatified : 0) |
                  (producer.rival_keys.empty() ? 0 : kHasRivals));
    if (producer.ratified != Tip{}) write_tip(writer, producer.ratified);
    if (!producer.rival_keys.empty()) write_keys(writer, producer.rival_keys);
  }
  writer.varint(member.retired_keys.size());
  for (const RetiredKey& retired : member.retired_keys) {
    writer.bytes(retired.key);
    write_tip(writer, retired.last);
  }
  writer.varint(member.voter);
  writer.sized_bytes(member.floor);
  writer.varint(member.end.has_value());
  if (!member.end) return;
  write_tip(writer, member.end->tip);
  writer.varint((member.end->trimmed ? kTrimmed : 0) | (member.end->last_read ? kHasLastRead : 0));
  if (member.end->last_read) writer.bytes(*member.end->last_read);
}

StreamEnd read_end(Reader& reader) {
  StreamEnd end{read_tip(reader)};
  const std::uint64_t flags = reader.varint(kTrimmed | kHasLastRead);
  end.trimmed = (flags & kTrimmed) != 0;
  if ((flags & kHasLastRead) != 0) end.last_read = Digest{reader.array<sizeof(Digest)>()};
  return end;
}

Member read_member(Reader& reader, MemberId id) {
  Member member{.id = id};
  member.name = as_text(reader.sized_bytes());
  member.address = as_text(reader.sized_bytes());
  member.weight = std::bit_cast<double>(reader.fixed<std::uint64_t>());
  member.leaving = reader.varint(1) == 1;
  member.keys = read_keys(reader);
  member.producers.resize(read_count(reader));
  for (Producer& producer : member.producers) {
    producer.id = static_cast<ProducerId>(reader.varint(UINT32_MAX));
    producer.name = as_text(reader.sized_bytes());
    producer.key = read_key(reader);
    producer.added_in = reader.varint(INT64_MAX);
    if (const std::uint64_t version = reader.varint(INT64_MAX)) producer.revoked_in = version;
    const std::uint64_t flags = reader.varint(kRatified | kHasRivals);
    if ((flags & kRatified) != 0) producer.ratified = read_tip(reader);
    if ((flags & kHasRivals) != 0) producer.rival_keys = read_keys(reader);
  }
  member.retired_keys.resize(read_count(reader));
  for (RetiredKey& retired : member.retired_keys) retired = {read_key(reader), read_tip(reader)};
  member.voter = reader.varint(1) == 1;
  const ByteView floor = reader.sized_bytes();
  member.floor.assign(floor.begin(), floor.end());
  if (reader.varint(1) == 1) member.end = read_end(reader);
  return member;
}

void write_extensions_of(Writer& writer, const Member& member) {
  if (!member.other_addresses.empty()) {
    write_extension(writer, kOtherAddressesTag, [&](Writer& value) {
      value.varint(member.other_addresses.size());
      for (const std::string& address : member.other_addresses) value.sized_bytes(as_bytes(address));
    });
  }
  if (member.suspended) write_extension(writer, kSuspendedTag, [](Writer&) {});
  end_extensions(writer);
}

void read_extensions_of(Reader& reader, Member& member) {
  read_extensions(reader, [&](std::uint64_t tag, Reader& value) {
    if (tag == kSuspendedTag) return void(member.suspended = true);
    if (tag != kOtherAddressesTag) return value.fail();
    member.other_addresses.resize(value.varint(Member::kAddressesMax));
    for (std::string& address : member.other_addresses) address = as_text(value.sized_bytes());
  });
}

void write_extensions_of(Writer& writer, const Roster& roster) {
  if (const QuorumShare share = roster.quorum_share; share != QuorumShare{})
    write_extension(writer, kQuorumShareTag, [&](Writer& value) {
      value.varints({share.numerator, share.denominator});
    });
  if (roster.keepers != kKeepersMin)
    write_extension(writer, kKeepersTag, [&](Writer& value) { value.varint(roster.keepers); });
  if (roster.has_longest_lag()) {
    write_extension(writer, kLongestLagTag, [&](Writer& value) {
      value.varint(roster.longest_lag / 1ms);
      value.varint(roster.longest_lag_bytes);
    });
  }
  if (roster.order_from) {
    write_extension(writer, kOrderTag, [&](Writer& value) {
      for (const auto& [height, next] : *roster.order_from) value.varints({height, next - kFirstSequence});
    });
  }
  if (roster.gaps_max > 0)
    write_extension(writer, kGapsTag, [&](Writer& value) { value.varint(roster.gaps_max); });
  if (!roster.order_resumed.empty())
    write_extension(writer, kResumedTag, [&](Writer& value) { value.bytes(roster.order_resumed); });
  end_extensions(writer);
}

void read_extensions_of(Reader& reader, Roster& roster) {
  roster.quorum_share = {};
  roster.keepers = kKeepersMin;
  roster.longest_lag = {};
  roster.longest_lag_bytes = 0;
  roster.order_from.reset();
  roster.order_resumed.clear();
  roster.gaps_max = 0;
  read_extensions(reader, [&](std::uint64_t tag, Reader& value) {
    if (tag == kOrderTag) {
      for (roster.order_from.emplace(); value.left() > 0;)
        roster.order_from->push_back({value.varint(kOffsetMax), kFirstSequence + value.varint(kOffsetMax)});
      return;
    }
    if (tag == kGapsTag) return void(roster.gaps_max = value.varint(UINT32_MAX));
    if (tag == kResumedTag) return Writer{roster.order_resumed}.bytes(value.bytes(value.left()));
    if (tag == kKeepersTag) return void(roster.keepers = value.varint(kKeepersMax));
    if (tag == kLongestLagTag) {
      roster.longest_lag = std::chrono::milliseconds{value.varint(kRetentionMax / 1ms)};
      roster.longest_lag_bytes = value.varint(INT64_MAX);
      return;
    }
    if (tag != kQuorumShareTag) return value.fail();
    roster.quorum_share.numerator = value.varint(UINT32_MAX);
    roster.quorum_share.denominator = value.varint(UINT32_MAX);
  });
}

bool has_extensions(const Roster& roster) { return format_of(roster) > kRosterFormatUntagged; }

void write_members(Writer& writer, const Roster& roster, const Roster* base) {
  const auto is_former = [](const Roster& in, const Member* member) { return !in.find(member->id); };
  std::vector<const Member*> members = roster.everybody();
  std::erase_if(members, [&](const Member* member) {
    const Member* const before = base ? base->find_present_or_former(member->id) : nullptr;
    return before && *before == *member && is_former(*base, member) == is_former(roster, member);
  });
  writer.varint(members.size());
  for (const Member* member : members) {
    writer.varint(index_of(member->id));
    writer.varint(is_former(roster, member));
    write_member(writer, *member);
    if (has_extensions(roster)) write_extensions_of(writer, *member);
  }
}

void read_members(Reader& reader, Roster& roster) {
  std::map<MemberId, std::pair<bool, Member>> changed;
  for (std::size_t left = read_count(reader); left > 0 && reader.ok(); --left) {
    const MemberId id = member_at(reader.varint(UINT16_MAX));
    changed[id] = {reader.varint(1) == 1, read_member(reader, id)};
    if (has_extensions(roster)) read_extensions_of(reader, changed[id].second);
  }
  for (auto* list : {&roster.members, &roster.former_members})
    list->erase_if([&](const Member& member) { return changed.contains(member.id); });
  for (auto& [id, entry] : changed)
    (entry.first ? roster.former_members : roster.members).push_back(std::move(entry.second));
  roster.sort();
}

// A step as it was sent, with only its ends read.
struct Step {
  Digest parent{};
  NetworkId network{};
  FeatureLevel feature_level = 0;
  bool is_in_format3 = false;
  ByteView rest;  // of its contents
  Digest digest{};
  Signatures signatures;
};

absl::Status malformed() { return absl::InvalidArgumentError("malformed roster"); }

// A chain as it was sent. Its steps follow `base`, the last roster that is known already, if there is one.
struct News {
  Shared base;
  std::vector<Step> steps;
  VotesOfChain votes;
};

// Each decision holds a signature, which bounds what a false count can make us allocate.
Votes read_votes(Reader& reader) {
  Votes votes{read_struct<std::optional<Endorsement>>(reader)};
  for (std::uint64_t left = reader.varint(); left > 0 && reader.ok(); --left) {
    if (votes.decisions.emplace_back(read_struct<Decision>(reader)).commit.signatures.empty()) reader.fail();
  }
  return votes;
}

absl::StatusOr<News> split(ByteView chain) {
  News news;
  std::vector<Step>& steps = news.steps;
  Reader reader{chain};
  do {
    const ByteView magic = reader.bytes(kRosterMagic.size());
    if (as_text(magic) == kVotesMagic) {
      const Digest digest = reader.array<sizeof(Digest)>();
      news.votes[digest] = read_votes(reader);
      if (!reader.ok()) return malformed();
      continue;
    }
    const std::optional<int> format = format_of_step(magic);
    if (!format) return malformed();
    TALLYRUN_TRY(check_roster_format(*format));
    const ByteView contents = reader.sized_bytes();
    Reader head{contents};
    Step step{.parent = head.array<sizeof(Digest)>(), .network = head.array<sizeof(NetworkId)>()};
    step.is_in_format3 = format == kRosterFormatMin;
    if (format > kRosterFormatUntagged) step.feature_level = head.varint(UINT32_MAX);
    step.rest = head.bytes(head.left());
    step.digest = digest_of_contents(*format, step.network, contents);
    for (std::size_t left = read_count(reader); left > 0; --left) {
      const PublicKey key = read_key(reader);
      step.signatures[key] = reader.array<sizeof(Signature)>();
    }
    if (!reader.ok() || !head.ok() || (!steps.empty() && step.parent != steps.back().digest))
      return malformed();
    steps.push_back(std::move(step));
  } while (!reader.done());
  return news;
}

absl::Status check_quorum(const Roster& judge, const Step& step) {
  if (is_signed_by_quorum_of(judge, step.digest, step.signatures)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("a later roster lacks a quorum of the governors of version {}", judge.version));
}

absl::StatusOr<Shared> expand(const Step& step, const Shared& parent, const VotesOfChain& votes) {
  if (parent) TALLYRUN_TRY(check_quorum(*parent, step));
  TALLYRUN_TRY(check_feature_level(step.feature_level));
  Roster roster = parent ? child_of(parent) : Roster{};
  roster.network = step.network;
  roster.feature_level = step.feature_level;
  roster.is_in_format3 = step.is_in_format3;
  Reader reader{step.rest};
  roster.version = reader.varint(INT64_MAX);
  read_governance(reader, roster.governance);
  roster.receiver_floor = {static_cast<double>(reader.varint())};
  roster.retention = std::chrono::milliseconds{reader.varint(kRetentionMax / 1ms)};
  for (std::size_t left = reader.varint(UINT16_MAX); left > 0 && reader.ok(); --left)
    roster.lost_keys.insert(member_at(reader.varint(UINT16_MAX)));
  for (std::size_t left = read_count(reader); left > 0; --left)
    roster.replaces.insert(reader.array<sizeof(Digest)>());
  read_members(reader, roster);
  if (has_extensions(roster)) read_extensions_of(reader, roster);
  roster.signatures = step.signatures;
  if (const auto found = votes.find(step.digest); found != votes.end()) {
    roster.commit = found->second.commit;
    roster.decisions = found->second.decisions;
  }
  if (!reader.done() || roster.digest() != step.digest)
    return step.is_in_format3 ? absl::InvalidArgumentError(std::string{kLimitOfFormat3}) : malformed();
  TALLYRUN_TRY(check_step(roster));
  return share(std::move(roster));
}

absl::StatusOr<News> find_news(ByteView chain, const Shared& trusted) {
  absl::StatusOr<News> news = split(chain);
  TALLYRUN_TRY(news);
  std::vector<Step>& steps = news->steps;
  news->base = trusted;
  if (steps.empty()) return trusted ? news : malformed();
  std::map<Digest, Shared> known{{Digest{}, nullptr}};
  if (trusted) known[trusted->digest()] = trusted;
  for (const Roster* step = trusted.get(); step != nullptr; step = step->parent.roster.get())
    known[step->parent.digest] = step->parent.roster;
  if (!known.contains(steps.front().parent)) return absl::NotFoundError("the roster's parent is unknown");

  const auto first = std::ranges::find_if(steps, [&](const Step& it) { return !known.contains(it.digest); });
  news->base = known.at(first == steps.end() ? steps.back().digest : first->parent);
  if (trusted && !news->base)
    return absl::InvalidArgumentError("the roster does not descend from this network's first");
  steps.erase(steps.begin(), first);
  return news;
}

absl::StatusOr<Shared> expand(const News& news) {
  absl::StatusOr<Shared> last = with_votes(news.base, news.votes);
  for (const Step& step : news.steps) {
    if (last.ok()) last = expand(step, *last, news.votes);
  }
  return last;
}

}  // namespace

std::optional<int> format_of_step(ByteView bytes) {
  const std::string_view magic = as_text(bytes).substr(0, kRosterMagic.size());
  if (!magic.starts_with(kMagicStem) || magic.back() < '0' || magic.back() > '9') return std::nullopt;
  return magic.back() - '0';
}

absl::Status check_roster_format(std::int64_t format) {
  if (format >= kRosterFormatMin && format <= kRosterFormat) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the roster is in format {}, but this program reads only formats {} to {}; use the version "
                  "that wrote it",
                  format, kRosterFormatMin, kRosterFormat));
}

absl::Status check_roster_format(ByteView chain) {
  if (chain.empty()) return absl::OkStatus();
  const absl::StatusOr<News> news = split(chain);
  if (const std::optional<int> format = format_of_step(chain);
      format && absl::IsInvalidArgument(news.status()))
    return absl::FailedPreconditionError(
        fmt::format("the roster is in format {}, but does not parse", *format));
  TALLYRUN_TRY(news);
  if (news->steps.empty() || news->steps.back().is_in_format3) return parse_roster(chain).status();
  return check_feature_level(news->steps.back().feature_level);
}

Bytes encode_contents(const Roster& roster) {
  const Roster* const parent = roster.parent.roster.get();
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(roster.parent.digest);
  writer.bytes(roster.network);
  if (has_extensions(roster)) writer.varint(roster.feature_level);
  writer.varint(roster.version);
  parent && parent->governance == roster.governance ? writer.varint(0)
                                                    : write_governance(writer, roster.governance);
  writer.varint(std::llround(roster.receiver_floor.bytes_per_second));
  writer.varint(roster.retention / 1ms);
  writer.varint(roster.lost_keys.size());
  for (const MemberId id : roster.lost_keys) writer.varint(index_of(id));
  writer.varint(roster.replaces.size());
  for (const Digest& digest : roster.replaces) writer.bytes(digest);
  write_members(writer, roster, parent);
  if (has_extensions(roster)) write_extensions_of(writer, roster);
  return bytes;
}

Digest digest_of_contents(int format, const NetworkId& network, ByteView contents) {
  return Hasher{fmt::format("tallyrun roster v{}", format), network}.bytes(contents).finish();
}

Bytes encode_votes(const Roster& roster) {
  Bytes bytes;
  if (!roster.commit && roster.decisions.empty()) return bytes;
  Writer writer{bytes};
  writer.bytes(as_bytes(kVotesMagic));
  writer.bytes(roster.digest());
  write_struct(writer, Votes{roster.commit, roster.decisions});
  return bytes;
}

Bytes encode_step(const Roster& roster) {
  Bytes bytes;
  Writer writer{bytes};
  writer.bytes(as_bytes(fmt::format("{}{}", kMagicStem, format_of(roster))));
  writer.sized_bytes(encode_contents(roster));
  writer.varint(roster.signatures.size());
  for (const auto& [key, signature] : roster.signatures) {
    writer.bytes(key);
    writer.bytes(signature);
  }
  writer.bytes(encode_votes(roster));
  return bytes;
}

Bytes encode(const Roster& roster) {
  Bytes bytes;
  for (const Roster* step : roster.chain()) Writer{bytes}.bytes(encode_step(*step));
  return bytes;
}

absl::StatusOr<Shared> parse_roster(ByteView bytes, const Shared& trusted) {
  const absl::StatusOr<News> news = find_news(bytes, trusted);
  return news.ok() ? expand(*news) : news.status();
}

absl::StatusOr<Shared> parse_offered_roster(ByteView bytes, const Shared& present) {
  absl::StatusOr<News> news = find_news(bytes, present);
  TALLYRUN_TRY(news);
  if (std::vector<Step>& steps = news->steps; news->base != present) {
    while (steps.size() > 1 && !lists_quorum_of(*present, steps.back().signatures)) steps.pop_back();
    // Through their digests, that vouches for the steps before it too.
    if (steps.size() > 1) TALLYRUN_TRY(check_quorum(*present, steps.back()));
  }
  return expand(*news);
}

}  // namespace tallyrun::ledger
