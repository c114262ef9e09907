#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace tallyrun::custody {

// The client that a call comes from.
struct Caller {
  std::string name;  // empty without a certificate
  bool is_operator = false;
  Instant connected_at{};  // which also tells its connection from others
  std::uint64_t mark = 0;  // by which it knows its own consumer, if it has one
  std::map<MemberId, std::uint64_t>
      heights;  // with a mark: of the last blocks that it has, if it keeps blocks
};

}  // namespace tallyrun::custody
