#include "ledger/hex.h"

#include <sodium.h>

namespace tallyrun::ledger {

std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size() + 1, '\0');
  sodium_bin2hex(text.data(), text.size(), bytes.data(), bytes.size());
  text.pop_back();
  return text;
}

bool from_hex(std::string_view text, MutableByteView bytes) {
  if (text.size() != 2 * bytes.size()) return false;
  return bytes.empty() ||
         sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr, nullptr) == 0;
}

}  // namespace tallyrun::ledger
