#include "ledger/roster_changes.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

#include "ledger/governance.h"
#include "ledger/hex.h"
#include "ledger/roster_file.h"

namespace tallyrun::ledger {
namespace {

using Lines = std::vector<std::string>;

// On one line.
std::string text_of(const toml::node& node) {
  Lines parts;
  if (const toml::table* table = node.as_table()) {
    for (const auto& [key, value] : *table) parts.push_back(fmt::format("{} {}", key.str(), text_of(value)));
    return fmt::format("({})", fmt::join(parts, ", "));
  }
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) parts.push_back(text_of(element));
    return fmt::format("[{}]", fmt::join(parts, ", "));
  }
  if (node.is_string()) return node.value_or(std::string{});
  std::ostringstream text;
  text << toml::node_view{node};
  return text.str();
}

// A table's fields by label. Each table of a list counts as a field, such as "producer 1 ledger".
std::map<std::string, const toml::node*> fields_of(const toml::table& table) {
  std::map<std::string, const toml::node*> fields;
  for (const auto& [key, value] : table) {
    if (!value.is_array_of_tables()) {
      fields[std::string{key.str()}] = &value;
      continue;
    }
    for (const toml::node& element : *value.as_array()) {
      std::string label{key.str()};
      for (const char* part : {"id", "name"}) {
        if (const toml::node* node = element.as_table()->get(part)) label += " " + text_of(*node);
      }
      fields[label == key.str() ? label + " " + text_of(element) : label] = &element;
    }
  }
  return fields;
}

void compare(const toml::table& before, const toml::table& after, const std::string& prefix, Lines& lines) {
  const auto old_fields = fields_of(before), new_fields = fields_of(after);
  for (const auto& [label, node] : old_fields) {
    if (!new_fields.contains(label))
      lines.push_back(fmt::format("{}drops {}: {}", prefix, label, text_of(*node)));
  }
  for (const auto& [label, node] : new_fields) {
    const auto old = old_fields.find(label);
    if (old == old_fields.end()) {
      lines.push_back(fmt::format("{}gains {}: {}", prefix, label, text_of(*node)));
    } else if (node->is_table()) {
      compare(*old->second->as_table(), *node->as_table(), prefix + label + " ", lines);
    } else if (const std::string from = text_of(*old->second), to = text_of(*node); from != to) {
      lines.push_back(fmt::format("{}changes {} from {} to {}", prefix, label, from, to));
    }
  }
}

toml::table table_of(const Member& member) { return *toml::parse(to_toml(member))["member"][0].as_table(); }

}  // namespace

std::vector<std::string> describe_changes(const Roster& before, const Roster& after) {
  Lines lines;
  compare(toml::parse(settings_to_toml(before)), toml::parse(settings_to_toml(after)), "the network ", lines);
  for (const MemberId id : after.lost_keys)
    lines.push_back(fmt::format("{} is declared to have LOST ITS KEY, and is not asked", after.name_of(id)));
  for (const Member* member : after.everybody()) {
    const Member* const old = before.find_present_or_former(member->id);
    if (!old) lines.push_back(fmt::format("{} joins: {}", member->name, text_of(table_of(*member))));
    if (old && *old != *member) compare(table_of(*old), table_of(*member), old->name + " ", lines);
    if (!after.find(member->id) && (!old || before.find(member->id)))
      lines.push_back(fmt::format("{} is removed", member->name));
  }
  return lines;
}

std::string describe_step(const Roster& roster) {
  const Approval approval = approval_of(roster);
  Lines signers = approval.governors_signed;
  if (approval.unanimous) signers.emplace_back("all members");
  Lines changes = roster.parent.roster ? describe_changes(*roster.parent.roster, roster)
                                       : Lines{fmt::format("founded with {} members", roster.members.size())};
  if (roster.skips_versions())
    changes.insert(changes.begin(), "it overrules all other rosters below that version");
  if (changes.empty()) changes.emplace_back("no change");
  return fmt::format("version {} ({:.16}), signed by {}: {}", roster.version, to_hex(roster.digest()),
                     fmt::join(signers, ", "), fmt::join(changes, "; "));
}

}  // namespace tallyrun::ledger
