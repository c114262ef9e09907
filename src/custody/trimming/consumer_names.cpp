#include "custody/trimming/consumer_names.h"

#include "absl/strings/escaping.h"

namespace tallyrun::custody {
namespace {

using Attested = quorum::AttestedConsumer;

bool is_short(const std::string& name) { return name.starts_with('~'); }

std::string hash_of(const std::string& client) {
  constexpr std::size_t kHashBytes = 12;
  const ledger::Digest hash = ledger::sha256(as_bytes(client));
  return "~" + absl::WebSafeBase64Escape(std::string{hash.begin(), hash.begin() + kHashBytes});
}

std::string short_owner(const std::string& owner) {
  return owner.empty() || is_short(owner) ? owner : hash_of(owner);
}

// Of those that get shorter, the longest. False if there is none.
bool abbreviate(std::vector<Attested>& consumers, std::string Attested::*field, const auto& short_form) {
  std::vector<std::string*> names;
  names.reserve(consumers.size());
  for (Attested& consumer : consumers) names.push_back(&(consumer.*field));
  std::ranges::stable_sort(names, std::greater{}, &std::string::size);
  const auto found =
      std::ranges::find_if(names, [&](const std::string* it) { return short_form(*it).size() < it->size(); });
  if (found != names.end()) **found = short_form(**found);
  return found != names.end();
}

// After a loss such a consumer holds all streams.
bool drop_streams(std::vector<Attested>& consumers) {
  const auto size = [](const Attested& it) { return it.streams.size(); };
  return !std::exchange(std::ranges::max_element(consumers, {}, size)->streams, {}).empty();
}

bool drop_a_mark(std::vector<Attested>& consumers) {
  return std::exchange(std::ranges::max_element(consumers, {}, &Attested::mark)->mark, 0) != 0;
}

bool drop_owners(std::vector<Attested>& consumers) {
  int dropped = 0;
  for (Attested& consumer : consumers) {
    if (!consumer.owner.empty()) consumer.owner = dropped++ == 0 ? kUnknownOwner : "";
  }
  return dropped > 1;
}

// The most consumers that a node keeps leave their one owner room only for a tag. No other client can bring
// that about, since it would be a second owner.
bool tag_sole_owner(std::vector<Attested>& consumers, const std::string& tag) {
  const auto is_named = [](const Attested& it) { return !it.owner.empty(); };
  return std::ranges::count_if(consumers, is_named) == 1 &&
         abbreviate(consumers, &Attested::owner, [&](const std::string&) { return tag; });
}

Attested unknown_consumers() {
  return {.name = std::string{quorum::kUnknownConsumers}, .owner = std::string{kUnknownOwner}};
}

}  // namespace

std::string alias_of(const std::string& name) {
  if (is_short(name)) return name;
  const ledger::Digest hash = ledger::sha256(as_bytes(name));
  return quorum::alias_of(std::max(Reader{hash}.fixed<std::uint32_t>() >> 4, 1U));
}

std::string owner_named(const std::string& client) {
  return is_short(client) || client == kUnknownOwner ? hash_of(client) : client;
}

// Until 0.6.0 every long owner was attested by its tag.
bool is_same_owner(const std::string& one, const std::string& other) {
  const auto stands_for = [](const std::string& form, const std::string& owner) {
    return !owner.empty() && (form == short_owner(owner) || form == alias_of(owner));
  };
  return one == other || stands_for(one, other) || stands_for(other, one);
}

std::vector<Attested> pack(std::vector<Attested> consumers) {
  if (consumers.empty()) return consumers;
  std::ranges::stable_sort(consumers, {}, &Attested::owner);
  const std::string last_owners_tag = alias_of(consumers.back().owner);
  std::map<std::string, std::vector<std::string>> owners_of;  // by tag, in order
  for (std::string last; Attested & consumer : consumers) {
    owners_of[alias_of(consumer.name)].push_back(consumer.owner);
    if (std::exchange(last, consumer.owner) == consumer.owner) consumer.owner.clear();
  }
  const auto abbreviate_name_if = [&](const auto& may_share_tag) {
    return abbreviate(consumers, &Attested::name, [&](const std::string& name) {
      return may_share_tag(owners_of.at(alias_of(name))) ? alias_of(name) : name;
    });
  };
  const auto is_alone = [](const auto& owners) { return owners.size() == 1; };
  // A client whose own names look alike pays for that itself, before any other does.
  const auto have_one_owner = [](const auto& owners) { return owners.front() == owners.back(); };
  while (bytes_of(consumers) > quorum::Attestation::kConsumerBytesMax) {
    if (abbreviate_name_if(is_alone) || abbreviate(consumers, &Attested::owner, short_owner) ||
        abbreviate_name_if(have_one_owner) || drop_a_mark(consumers) || drop_streams(consumers) ||
        abbreviate(consumers, &Attested::name, alias_of) || tag_sole_owner(consumers, last_owners_tag) ||
        drop_owners(consumers))
      continue;
    consumers = {unknown_consumers()};
  }
  return consumers;
}

// Of two names that were attested by one tag, nobody can tell which is which.
std::vector<Attested> unpack(std::vector<Attested> packed) {
  std::multiset<std::string> names;
  for (std::string owner; Attested & consumer : packed) {
    names.insert(consumer.name);
    if (!consumer.owner.empty()) owner = consumer.owner;
    consumer.owner = owner;
  }
  if (std::erase_if(packed, [&](const Attested& it) { return names.count(it.name) > 1; }) > 0)
    packed.push_back(unknown_consumers());
  return packed;
}

}  // namespace tallyrun::custody
