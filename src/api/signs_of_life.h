// A commit without a fence, after a rewind or removal. Behind a proxy it may be the last of a dead ledger,
// whatever its connection. So it is refused until its client shows that it lives: it has read a batch that
// came after the rewind, or it goes on repeating the commit that was refused. See
// journal/bug-rewind-undone.md.
#pragma once

#include <map>

#include "absl/status/status.h"
#include "base/time.h"
#include "ledger/cursor.h"

namespace tallyrun::api {

class SignsOfLife {
 public:
  // Longer than a proxy's own retries take.
  static constexpr Duration kRepeatsLast = 10s;

  // `ends` are by origin. `connection` is of a client that has no fence, and has made this rewind itself.
  void on_rewind(const std::string& consumer, const ledger::Cursor& to,
                 const std::vector<ledger::Sequence>& ends, std::optional<Instant> connection, Instant now);
  absl::Status check(const std::string& consumer, const ledger::Cursor& cursor, Instant connection,
                     Instant now);

 private:
  // The positions that a dead ledger may have had, and that would undo the rewind.
  struct Span {
    ledger::Sequence after = 0, last = 0;
  };
  struct Rewind {
    Instant at;
    std::vector<Span> spans;  // by origin
    std::optional<Instant> living_connection;
    std::map<std::size_t, Instant> first_refused;  // by a hash of the cursor
  };

  static bool may_be_late(const Rewind& rewind, const ledger::Cursor& cursor);

  std::map<std::string, Rewind> last_;
};

}  // namespace tallyrun::api
