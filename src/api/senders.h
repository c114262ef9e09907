// Whose attempt has saved a batch. Only by this can a client tell its own attempt, which a proxy has sent
// twice, from that of the key's last user, who gave the same number to the same payload.
#pragma once

#include <deque>
#include <map>

#include "ledger/saved_numbers.h"

namespace tallyrun::api {

enum class Sender : std::uint64_t {};

// Keeps the latest runs of consecutive numbers that one sender has saved.
class Senders {
 public:
  static constexpr std::size_t kRunsMax = 4096;

  void add(ledger::Number number, Sender sender);
  std::optional<Sender> find(ledger::Number number) const;

 private:
  struct Run {
    ledger::Number last;
    Sender sender{};
  };

  std::map<ledger::Number, Run, std::greater<>> runs_;  // by their first numbers
  std::deque<ledger::Number> by_age_;
};

}  // namespace tallyrun::api
