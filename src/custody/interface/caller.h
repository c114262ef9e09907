#pragma once

#include <string>

namespace tallyrun::custody {

// The client that a call comes from.
struct Caller {
  std::string name;  // empty without a certificate
  bool is_operator = false;
};

}  // namespace tallyrun::custody
