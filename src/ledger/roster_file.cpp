#include "ledger/roster_file.h"

#include <sstream>

#include "absl/strings/escaping.h"
#include "base/read.h"
#include "base/toml_cost.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"
#include "ledger/toml_fields.h"

namespace tallyrun::ledger {
namespace {

std::string in_quotes(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter{toml::value{std::string{text}}, toml::format_flags::none};
  return out.str();
}

using MarkBytes = std::array<std::uint8_t, sizeof(Mark)>;

std::string to_toml(const Tip& tip) {
  return fmt::format("bytes = {}\nheight = {}\nnext_sequence = {}\nhash = \"{}\"\nmark = \"{}\"\n",
                     tip.offset, tip.height, tip.next_sequence, to_hex(tip.hash),
                     to_hex(std::bit_cast<MarkBytes>(tip.mark)));
}

std::string to_toml(const Member& member, std::string_view heading) {
  std::string text = fmt::format("[[{}]]\nid = {}\nname = {}\naddress = {}\n", heading, index_of(member.id),
                                 in_quotes(member.name), in_quotes(member.address));
  if (!member.other_addresses.empty()) {
    text += "other_addresses = [\n";
    for (const std::string& address : member.other_addresses)
      text += fmt::format("  {},\n", in_quotes(address));
    text += "]\n";
  }
  if (member.weight != 1) text += fmt::format("weight = {}\n", member.weight);
  if (member.leaving) text += "leaving = true\n";
  if (member.suspended) text += "suspended = true\n";
  if (!member.voter) text += "voter = false\n";
  if (!member.floor.empty()) text += fmt::format("floor = \"{}\"\n", to_hex(member.floor));
  std::vector<std::string> keys;
  for (const PublicKey& key : member.keys) keys.push_back(in_quotes(to_hex(key)));
  if (!keys.empty()) text += fmt::format("key = {}\n", keys.front());
  if (keys.size() > 1)
    text += fmt::format("older_keys = [{}]\n", fmt::join(keys.begin() + 1, keys.end(), ", "));
  for (const Producer& producer : member.producers) {
    text += fmt::format("\n[[{}.producer]]\nid = {}\n", heading, static_cast<std::uint32_t>(producer.id));
    if (!producer.name.empty()) text += fmt::format("name = {}\n", in_quotes(producer.name));
    text += fmt::format("key = \"{}\"\n", to_hex(producer.key));
    if (producer.added_in != 1) text += fmt::format("added_in = {}\n", producer.added_in);
    if (producer.revoked_in) text += fmt::format("revoked_in = {}\n", *producer.revoked_in);
    keys.clear();
    for (const PublicKey& key : producer.rival_keys) keys.push_back(in_quotes(to_hex(key)));
    if (!keys.empty()) text += fmt::format("rival_keys = [{}]\n", fmt::join(keys, ", "));
    if (producer.ratified != Tip{})
      text += fmt::format("\n[{}.producer.ratified]\n{}", heading, to_toml(producer.ratified));
  }
  for (const RetiredKey& retired : member.retired_keys) {
    text += fmt::format("\n[[{}.retired_key]]\nkey = \"{}\"\n{}", heading, to_hex(retired.key),
                        to_toml(retired.last));
  }
  if (!member.end) return text;
  const auto& [tip, trimmed, last_read] = *member.end;
  text += fmt::format("\n[{}.end]\n{}trimmed = {}\n", heading, to_toml(tip), trimmed);
  return last_read ? text + fmt::format("last_read = \"{}\"\n", to_hex(*last_read)) : text;
}

std::string settings_to_toml(const Roster& roster) {
  const Governance& governance = roster.governance;
  std::string text =
      fmt::format("quorum = {}\nrecovery_quorum = {}\n", governance.quorum, governance.recovery_quorum);
  if (roster.quorum_share != QuorumShare{})
    text += fmt::format("quorum_share = \"{}\"\n", to_string(roster.quorum_share));
  if (roster.keepers != kKeepersMin) text += fmt::format("keepers = {}\n", roster.keepers);
  if (roster.order_from) {
    std::vector<std::string> starts;
    for (const auto& [height, next] : *roster.order_from)
      starts.push_back(fmt::format("{{ height = {}, next_sequence = {} }}", height, next));
    text += fmt::format("order_from = [{}]\n", fmt::join(starts, ", "));
  }
  if (!roster.order_resumed.empty())
    text += fmt::format("order_resumed = \"{}\"\n", to_hex(roster.order_resumed));
  if (roster.receiver_floor > Rate{}) {
    const Rate floor{std::round(roster.receiver_floor.bytes_per_second)};
    text += fmt::format("receiver_floor_mbit_s = {}\n", floor / Rate::megabits(1));
  }
  text += fmt::format("retention_ms = {}\n", roster.retention / 1ms);
  if (roster.longest_lag > Duration{}) text += fmt::format("longest_lag_ms = {}\n", roster.longest_lag / 1ms);
  if (roster.longest_lag_bytes > 0) text += fmt::format("longest_lag_bytes = {}\n", roster.longest_lag_bytes);
  if (roster.gaps_max > 0) text += fmt::format("gaps_max = {}\n", roster.gaps_max);
  for (const auto& [name, key] : governance.governors)
    text += fmt::format("\n[[governor]]\nname = {}\nkey = \"{}\"\n", in_quotes(name), to_hex(key));
  return text;
}

Tip read_tip(TomlFields& fields) {
  return {.offset = fields.integer("bytes", INT64_MAX),
          .height = fields.integer("height", INT64_MAX),
          .next_sequence = fields.integer("next_sequence", INT64_MAX),
          .hash = fields.hex<Digest>("hash"),
          .mark = std::bit_cast<Mark>(fields.hex<MarkBytes>("mark"))};
}

RetiredKey read_retired_key(const toml::table& table, absl::Status& status) {
  if (table.contains("last_height")) status.Update(error_at(table.source(), kLimitOfFormat3));
  TomlFields fields{table, {"key", "bytes", "height", "next_sequence", "hash", "mark"}, status};
  return {fields.hex<PublicKey>("key"), read_tip(fields)};
}

StreamEnd read_end(const toml::table& table, absl::Status& status) {
  TomlFields fields{
      table, {"bytes", "height", "next_sequence", "hash", "mark", "trimmed", "last_read"}, status};
  StreamEnd end{read_tip(fields), fields.flag("trimmed")};
  if (fields.has("last_read")) end.last_read = fields.hex<Digest>("last_read");
  return end;
}

Tip read_ratified(const toml::table* table, absl::Status& status) {
  if (table == nullptr) return {};
  TomlFields fields{*table, {"bytes", "height", "next_sequence", "hash", "mark"}, status};
  return read_tip(fields);
}

Producer read_producer(const toml::table& table, absl::Status& status) {
  if (table.contains("valid_through")) status.Update(error_at(table.source(), kLimitOfFormat3));
  TomlFields fields{table, {"id", "name", "key", "added_in", "revoked_in", "ratified", "rival_keys"}, status};
  Producer producer{.id = static_cast<ProducerId>(fields.integer("id", UINT32_MAX)),
                    .name = fields.has("name") ? fields.text("name") : "",
                    .key = fields.hex<PublicKey>("key"),
                    .added_in = fields.has("added_in") ? fields.integer("added_in", INT64_MAX) : 1,
                    .revoked_in = fields.has("revoked_in")
                                      ? std::optional{fields.integer("revoked_in", INT64_MAX)}
                                      : std::nullopt,
                    .ratified = read_ratified(fields.table("ratified"), status)};
  for (const toml::node* key : fields.list("rival_keys"))
    producer.rival_keys.push_back(fields.hex<PublicKey>("rival_keys", key));
  return producer;
}

Member read_member(const toml::table& table, absl::Status& status) {
  TomlFields fields{table,
                    {"id", "name", "address", "other_addresses", "weight", "leaving", "suspended", "voter",
                     "floor", "key", "older_keys", "producer", "retired_key", "end"},
                    status};
  Member member{.id = member_at(fields.integer("id", UINT16_MAX)),
                .name = fields.text("name"),
                .address = fields.text("address"),
                .weight = fields.has("weight") ? fields.number("weight") : 1,
                .keys = {fields.hex<PublicKey>("key")},
                .leaving = fields.has("leaving") && fields.flag("leaving"),
                .voter = !fields.has("voter") || fields.flag("voter"),
                .floor = fields.has("floor") ? fields.bytes("floor") : Bytes{},
                .suspended = fields.has("suspended") && fields.flag("suspended")};
  for (const toml::node* address : fields.list("other_addresses")) {
    if (!address->is_string())
      status.Update(error_at(address->source(), "an address must be text in quotes"));
    member.other_addresses.push_back(address->value_or(std::string{}));
  }
  for (const toml::node* key : fields.list("older_keys")) {
    member.keys.push_back(fields.hex<PublicKey>("older_keys", key));
  }
  for (const toml::table* producer : fields.tables("producer")) {
    member.producers.push_back(read_producer(*producer, status));
  }
  for (const toml::table* retired : fields.tables("retired_key")) {
    member.retired_keys.push_back(read_retired_key(*retired, status));
  }
  if (const toml::table* end = fields.table("end")) member.end = read_end(*end, status);
  return member;
}

Governance read_governance(TomlFields& fields, absl::Status& status) {
  Governance governance{
      .quorum = static_cast<std::uint32_t>(fields.integer("quorum", UINT32_MAX)),
      .recovery_quorum = static_cast<std::uint32_t>(fields.integer("recovery_quorum", UINT32_MAX))};
  for (const toml::table* table : fields.tables("governor")) {
    TomlFields governor{*table, {"name", "key"}, status};
    governance.governors.push_back({governor.text("name"), governor.hex<PublicKey>("key")});
  }
  return governance;
}

std::string to_base64(ByteView bytes) { return absl::Base64Escape(std::string{as_text(bytes)}); }

// Empty if it is malformed.
std::string from_base64(const std::string& text) {
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  return bytes;
}

absl::StatusOr<Roster> add_votes(Roster roster, const toml::node* votes) {
  if (votes == nullptr || votes->value<std::string>() == "") return roster;
  const auto voted = parse_roster(as_bytes(from_base64(votes->value_or(std::string{}))),
                                  std::make_shared<const Roster>(roster));
  if (voted.ok() && (*voted)->digest() == roster.digest()) return **voted;
  return error_at(votes->source(), "the votes are damaged; fetch the roster again");
}

// Checks every step of the history.
Roster::Parent read_parent(TomlFields& fields, const std::shared_ptr<const Roster>& trusted,
                           absl::Status& status) {
  Roster::Parent parent{fields.has("parent") ? fields.hex<Digest>("parent") : Digest{}};
  const toml::table* const history = fields.table("history");
  if (!history) return parent;
  const std::string bytes = from_base64(TomlFields{*history, {"base64", "votes"}, status}.text("base64"));
  const absl::StatusOr<std::shared_ptr<const Roster>> chain = parse_roster(as_bytes(bytes), trusted);
  if (chain.ok()) parent.roster = *chain;
  if (!chain.ok())
    status.Update(error_at(history->source(), "in the history: " + std::string{chain.status().message()}));
  return parent;
}

absl::StatusOr<toml::table> parse_toml(std::string_view text, std::string_view file_name) {
  TALLYRUN_TRY(check_toml_cost(text, file_name));
  try {
    return toml::parse(text, file_name);
  } catch (const toml::parse_error& error) {
    return error_at(error.source(), error.description());
  }
}

struct Format {
  std::int64_t number = 0;
  FeatureLevel feature_level = 0;
};

// Before any other key is looked at, since a later level may have keys that this program does not know.
absl::StatusOr<Format> read_format(const toml::table& file) {
  for (const std::string_view key : {"format", "feature_level"}) {
    if (file.contains(key) && file[key].value_exact<std::int64_t>().value_or(-1) < 0)
      return error_at(file.get(key)->source(),
                      fmt::format("\"{}\" must be a whole number, without quotes", key));
  }
  // Files did not name their format before the fourth.
  const std::int64_t format = file["format"].value_or(
      std::int64_t{file.contains("network") ? kRosterFormatMin : kRosterFormatUntagged});
  const std::int64_t level = file["feature_level"].value_or(std::int64_t{0});
  absl::Status status = check_roster_format(format);
  status.Update(check_feature_level(level));
  if (!status.ok()) return error_at(file.source(), std::string{status.message()});
  if ((format <= kRosterFormatUntagged) == (level == 0))
    return Format{format, static_cast<FeatureLevel>(level)};
  return error_at(file.source(),
                  fmt::format("\"format\" must be {} with a \"feature_level\" of 1 or more, and otherwise {}",
                              kRosterFormat, kRosterFormatUntagged));
}

QuorumShare read_quorum_share(const toml::node* value, absl::Status& status) {
  if (value == nullptr) return {};
  const std::optional<QuorumShare> share = parse_quorum_share(value->value_or(std::string_view{}));
  if (!share)
    status.Update(error_at(value->source(), fmt::format("\"quorum_share\" must be {}", kQuorumShareForms)));
  return share.value_or(QuorumShare{});
}

// The last table with this member's id, since it is the later of two that is blamed for a clash.
const toml::source_region& place_of(const Member* member, const toml::table& file) {
  const toml::node* place = &file;
  for (const char* heading : {"member", "former_member"}) {
    const toml::array* tables = file[heading].as_array();
    if (!member || !tables) continue;
    for (const toml::node& table : *tables) {
      if (table.at_path("id").value<std::size_t>() == index_of(member->id)) place = &table;
    }
  }
  return place->source();
}

absl::Status locate(const std::optional<RosterFlaw>& flaw, const toml::table& file) {
  return flaw ? error_at(place_of(flaw->member, file), flaw->text) : absl::OkStatus();
}

}  // namespace

std::string to_toml(const Member& member) { return to_toml(member, "member"); }

std::string to_toml(const Roster& roster) {
  std::string text = fmt::format(
      "# Any edit voids the signatures. Begin a change with `tallyrun roster propose`.\n"
      "format = {}\nnetwork = \"{}\"\nversion = {}\n",
      format_of(roster), to_hex(roster.network), roster.version);
  if (roster.feature_level > 0) text += fmt::format("feature_level = {}\n", roster.feature_level);
  if (roster.parent.roster) text += fmt::format("parent = \"{}\"\n", to_hex(roster.parent.digest));
  std::vector<std::size_t> lost;
  for (const MemberId id : roster.lost_keys) lost.push_back(index_of(id));
  if (!lost.empty()) text += fmt::format("lost_keys = [{}]\n", fmt::join(lost, ", "));
  std::vector<std::string> replaced;
  for (const Digest& digest : roster.replaces) replaced.push_back(in_quotes(to_hex(digest)));
  if (!replaced.empty()) text += fmt::format("replaces = [{}]\n", fmt::join(replaced, ", "));
  text += settings_to_toml(roster);
  for (const Member& member : roster.members) text += '\n' + to_toml(member, "member");
  for (const Member& member : roster.former_members) text += '\n' + to_toml(member, "former_member");
  for (const auto& [key, signature] : roster.signatures)
    text += fmt::format("\n[[signature]]\nkey = \"{}\"\nvalue = \"{}\"\n", to_hex(key), to_hex(signature));
  if (roster.parent.roster) {
    text += fmt::format(
        "\n# Every earlier roster; `tallyrun roster log` shows them.\n[history]\nbase64 = \"{}\"\n",
        to_base64(encode(*roster.parent.roster)));
    if (const Bytes votes = encode_votes(roster); !votes.empty() || !roster.predates_votes)
      text += fmt::format("# The voters' signatures, once they have committed this one.\nvotes = \"{}\"\n",
                          to_base64(votes));
  }
  return text;
}

absl::StatusOr<Roster> parse_roster_toml(std::string_view text, std::string_view file_name,
                                         SignatureCheck signature,
                                         const std::shared_ptr<const Roster>& trusted) {
  const absl::StatusOr<toml::table> file = parse_toml(text, file_name);
  if (!file.ok()) return file.status();
  if (file->empty()) return absl::InvalidArgumentError(fmt::format("{} is empty", file_name));
  const absl::StatusOr<Format> format = read_format(*file);
  TALLYRUN_TRY(format);
  absl::Status status;
  TomlFields fields{*file,
                    {"format",          "feature_level",  "network",           "version",
                     "parent",          "lost_keys",      "replaces",          "quorum",
                     "recovery_quorum", "quorum_share",   "keepers",           "receiver_floor_mbit_s",
                     "retention_ms",    "longest_lag_ms", "longest_lag_bytes", "governor",
                     "member",          "former_member",  "signature",         "history",
                     "order_from",      "order_resumed",  "gaps_max"},
                    status};
  Roster roster{.network = fields.hex<NetworkId>("network"),
                .version = fields.integer("version", INT64_MAX),
                .parent = read_parent(fields, trusted, status),
                .governance = read_governance(fields, status),
                .feature_level = format->feature_level,
                .quorum_share = read_quorum_share(file->get("quorum_share"), status),
                .keepers = fields.has("keepers") ? fields.integer("keepers", kKeepersMax) : kKeepersMin,
                .is_in_format3 = format->number == kRosterFormatMin};
  if (fields.has("order_resumed")) roster.order_resumed = fields.bytes("order_resumed");
  if (fields.has("order_from")) roster.order_from.emplace();
  for (const toml::table* table : fields.tables("order_from")) {
    TomlFields start{*table, {"height", "next_sequence"}, status};
    roster.order_from->push_back({start.integer("height", kOffsetMax),
                                  std::max(start.integer("next_sequence", kOffsetMax), kFirstSequence)});
  }
  for (const toml::node* id : fields.list("lost_keys"))
    roster.lost_keys.insert(member_at(id->value_or<std::uint16_t>(UINT16_MAX)));
  for (const toml::node* digest : fields.list("replaces"))
    roster.replaces.insert(fields.hex<Digest>("replaces", digest));
  for (const toml::table* table : fields.tables("signature")) {
    TomlFields entry{*table, {"key", "value"}, status};
    roster.signatures[entry.hex<PublicKey>("key")] = entry.hex<Signature>("value");
  }
  if (fields.has("receiver_floor_mbit_s")) {
    const Rate floor = Rate::megabits(fields.number("receiver_floor_mbit_s"));
    roster.receiver_floor = {std::round(floor.bytes_per_second)};
  }
  if (fields.has("longest_lag_ms"))
    roster.longest_lag = std::chrono::milliseconds{fields.integer("longest_lag_ms", kRetentionMax / 1ms)};
  if (fields.has("longest_lag_bytes"))
    roster.longest_lag_bytes = fields.integer("longest_lag_bytes", INT64_MAX);
  if (fields.has("gaps_max")) roster.gaps_max = fields.integer("gaps_max", UINT32_MAX);
  if (fields.has("retention_ms"))
    roster.retention = std::chrono::milliseconds{fields.integer("retention_ms", kRetentionMax / 1ms)};
  for (const toml::table* table : fields.tables("member"))
    roster.members.push_back(read_member(*table, status));
  for (const toml::table* table : fields.tables("former_member")) {
    roster.former_members.push_back(read_member(*table, status));
  }
  TALLYRUN_TRY(status);
  roster.sort();
  TALLYRUN_TRY(locate(find_flaw(roster), *file));
  if (signature == SignatureCheck::kRequire) status = check_step(roster);
  if (!status.ok()) return error_at(file->get("version")->source(), std::string{status.message()});
  if (signature == SignatureCheck::kIgnore) return roster;
  const toml::node* const votes = file->at_path("history.votes").node();
  roster.predates_votes = roster.parent.roster && votes == nullptr;
  return add_votes(std::move(roster), votes);
}

absl::StatusOr<Member> parse_member_toml(std::string_view text, std::string_view file_name) {
  const absl::StatusOr<toml::table> file = parse_toml(text, file_name);
  if (!file.ok()) return file.status();
  absl::Status status;
  const std::vector<const toml::table*> tables = TomlFields{*file, {"member"}, status}.tables("member");
  if (tables.size() != 1)
    return error_at(file->source(), "a member's entry must hold exactly one [[member]]");
  Roster alone{.members = {read_member(*tables.front(), status)}};
  TALLYRUN_TRY(status);
  alone.sort();
  TALLYRUN_TRY(locate(find_flaw_in_members(alone), *file));
  return alone.members.front();
}

absl::StatusOr<Roster> read_roster_file(const std::filesystem::path& path, SignatureCheck signature) {
  const absl::StatusOr<std::string> contents = read_file(path);
  TALLYRUN_TRY(contents);
  const std::string& text = *contents;
  if (!format_of_step(as_bytes(text))) return parse_roster_toml(text, path.string(), signature);
  const absl::StatusOr<std::shared_ptr<const Roster>> roster = parse_roster(as_bytes(text));
  if (roster.ok()) return **roster;
  return absl::InvalidArgumentError(
      fmt::format("{}: {}", path.string(), std::string{roster.status().message()}));
}

}  // namespace tallyrun::ledger
