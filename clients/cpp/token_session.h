// One session on a PKCS#11 token, as steps that can also be asked of another process.
#pragma once

#include <functional>
#include <string>

#include "absl/status/statusor.h"

namespace tallyrun::client {

// In this order. Each takes a text, and gives one.
enum class TokenStep : char {
  kOpen,         // the URI; gives a `Login`, as one letter
  kOpenToWrite,  // the same
  kLogIn,        // the PIN. UNAUTHENTICATED if it is wrong
  kLogInByPad,   // nothing
  kGenerateKey,  // nothing
  kFindKey,      // nothing; gives the public key
  kSign,         // a digest; gives its signature
};

enum class Login : char { kNone, kByPin, kByPinOrPad };

// It ends when the last copy goes.
using TokenSession = std::function<absl::StatusOr<std::string>(TokenStep, std::string_view)>;

// A module that it starts runs until the program exits: to stop one would end the program's own sessions.
TokenSession session_in_this_process();

}  // namespace tallyrun::client
