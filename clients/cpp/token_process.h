// A session on a token in a child process, where its module starts anew without ending anybody's sessions.
//
// The child is this very program, so the library ships no other. It serves the session in place of the
// program's own constructors and `main`.
#pragma once

#include "clients/cpp/token_session.h"

namespace tallyrun::client {

// Null if no child can start: in a plug-in, without /proc, or with privileges that exec has granted.
TokenSession session_in_a_child();

}  // namespace tallyrun::client
