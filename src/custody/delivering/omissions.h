// To the store, an omission looks like damage once it is opened again. A record beside the replicas tells the
// two apart for those who check them without their node.
#pragma once

#include <map>

#include "store/archive.h"

namespace tallyrun::custody {

// The copy keeps what lies before the omission, and goes on from its end. Durable when it returns.
absl::Status omit(store::Archive& archive, MemberId origin, const store::Omission& omission);

// By origin. Some may have been trimmed since, or have been cut short by a crash.
std::map<MemberId, store::Omission> parse_omissions(ByteView record);

}  // namespace tallyrun::custody
