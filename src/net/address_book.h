// Where each member can be reached: the addresses that the roster lists, and where its names last led.
#pragma once

#include <asio/io_context.hpp>
#include <map>

#include "ledger/roster.h"
#include "net/names.h"
#include "net/route.h"

namespace tallyrun::net {

// Best first.
std::vector<std::string> addresses_of(const ledger::Member& member);

// Lives on one Asio thread. A name is looked up only when asked for, and a failure keeps the last answer.
class AddressBook {
 public:
  // `on_news` is called when a member's addresses have changed, or one of its look-ups has ended.
  AddressBook(asio::io_context& loop, Names::Resolve resolver, std::function<void(MemberId)> on_news);

  void adopt(const ledger::Roster& roster);
  // Looks up the member's names, unless it has just done so.
  void refresh(MemberId member, Instant now);
  // It has proved its key from there. That stands in for names that have only ever failed to resolve.
  void on_met(MemberId member, const asio::ip::address& address);

  std::vector<Listed> listed(MemberId member) const;
  bool is_a_members(const asio::ip::address& address) const;

  // In the order in which to dial them. It is empty until the first look-up has ended.
  absl::StatusOr<std::vector<Endpoint>> to_dial(MemberId member) const;
  // The next dial begins with another address, since a wrong host may be the quickest to answer.
  void on_dial_failed(MemberId member);

 private:
  struct Line {
    std::string address;
    bool is_name = false;
    std::vector<Endpoint> endpoints;
  };
  struct Entry {
    std::vector<Line> lines;
    absl::Status failure;  // of the last look-up
    std::optional<asio::ip::address> met_at;
    Instant refreshed_at = kLongAgo;
    std::shared_ptr<const void> asking;  // owns the look-ups of the last refresh
    std::size_t dials_failed = 0;
  };

  static Line line_for(const std::string& address, const Entry& before);
  void on_found(MemberId member, const std::string& address, const Names::Found& found);

  asio::io_context& loop_;
  Names& names_;
  const std::function<void(MemberId)> on_news_;
  std::map<MemberId, Entry> entries_;
};

}  // namespace tallyrun::net
