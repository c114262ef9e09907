#include "net/address_book.h"

namespace tallyrun::net {
namespace {

constexpr Duration kRefreshPause = 1s;  // each look-up takes a thread

}  // namespace

std::vector<std::string> addresses_of(const ledger::Member& member) { return member.addresses(); }

AddressBook::AddressBook(asio::io_context& loop, Names::Resolve resolver,
                         std::function<void(MemberId)> on_news)
    : loop_{loop},
      names_{asio::make_service<Names>(loop, std::move(resolver))},
      on_news_{std::move(on_news)} {}

void AddressBook::adopt(const ledger::Roster& roster) {
  std::erase_if(entries_, [&](const auto& entry) { return roster.find(entry.first) == nullptr; });
  for (const ledger::Member& member : roster.members) {
    Entry& entry = entries_[member.id];
    const std::vector<std::string> addresses = addresses_of(member);
    if (std::ranges::equal(entry.lines, addresses, {}, &Line::address)) continue;
    const Entry before = std::exchange(entry, {});
    for (const std::string& address : addresses) entry.lines.push_back(line_for(address, before));
    on_news_(member.id);
    if (!before.lines.empty()) refresh(member.id, std::chrono::steady_clock::now());
  }
}

AddressBook::Line AddressBook::line_for(const std::string& address, const Entry& before) {
  const auto known = std::ranges::find(before.lines, address, &Line::address);
  if (known != before.lines.end()) return *known;
  const absl::StatusOr<Address> parsed = parse_address(address);
  if (parsed.ok() && parsed->literal()) return {.address = address, .endpoints = {*parsed->literal()}};
  return {.address = address, .is_name = true};
}

void AddressBook::refresh(MemberId member, Instant now) {
  const auto found = entries_.find(member);
  if (found == entries_.end() || now < found->second.refreshed_at + kRefreshPause) return;
  Entry& entry = found->second;
  entry.refreshed_at = now;
  entry.asking = std::make_shared<bool>();
  for (const Line& line : entry.lines) {
    if (!line.is_name) continue;
    names_.look_up(line.address, {loop_.get_executor(), entry.asking,
                                  std::bind_front(&AddressBook::on_found, this, member, line.address)});
  }
}

void AddressBook::on_found(MemberId member, const std::string& address, const Names::Found& found) {
  Entry& entry = entries_.at(member);
  entry.failure = found.status();
  if (found.ok()) std::ranges::find(entry.lines, address, &Line::address)->endpoints = *found;
  on_news_(member);
}

void AddressBook::on_met(MemberId member, const asio::ip::address& address) {
  entries_.at(member).met_at = address;
}

std::vector<Listed> AddressBook::listed(MemberId member) const {
  std::vector<Listed> all;
  const Entry& entry = entries_.at(member);
  const std::vector<Line>& lines = entry.lines;
  for (std::size_t rank = 0; rank < lines.size(); ++rank) {
    for (const Endpoint& endpoint : lines[rank].endpoints) {
      if (std::ranges::count(all, endpoint, &Listed::endpoint) == 0) all.push_back({endpoint, rank});
    }
  }
  if (!all.empty() || entry.failure.ok() || !entry.met_at) return all;
  for (std::size_t rank = 0; rank < lines.size(); ++rank) {
    if (const absl::StatusOr<Address> name = parse_address(lines[rank].address); name.ok())
      all.push_back({{*entry.met_at, name->port}, rank});
  }
  return all;
}

bool AddressBook::is_a_members(const asio::ip::address& address) const {
  const auto leads_there = [&](const Line& line) {
    return std::ranges::any_of(line.endpoints, [&](const Endpoint& it) { return it.address() == address; });
  };
  return std::ranges::any_of(
      entries_, [&](const auto& entry) { return std::ranges::any_of(entry.second.lines, leads_there); });
}

absl::StatusOr<std::vector<Endpoint>> AddressBook::to_dial(MemberId member) const {
  const Entry& entry = entries_.at(member);
  const std::vector<Listed> all = listed(member);
  if (all.empty() && !entry.failure.ok()) return entry.failure;
  std::vector<Endpoint> endpoints(all.size());
  for (std::size_t i = 0; i < all.size(); ++i)
    endpoints[i] = all[(i + entry.dials_failed) % all.size()].endpoint;
  return endpoints;
}

void AddressBook::on_dial_failed(MemberId member) { ++entries_.at(member).dials_failed; }

}  // namespace tallyrun::net
