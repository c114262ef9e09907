#include "lab/nats/client.h"

#include <charconv>

namespace tallyrun::lab::nats {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

}  // namespace

absl::Status Client::hear(ByteView bytes, Sighting sighting) {
  unread_ += as_text(bytes);
  for (std::size_t taken = 0;;) {
    const absl::StatusOr<std::size_t> size = take_command(std::string_view{unread_}.substr(taken), sighting);
    if (size.value_or(0) == 0) {
      unread_.erase(0, taken);
      return size.status();
    }
    taken += *size;
  }
}

void Client::speak(Bytes& out, Moment now) {
  out.insert(out.end(), unsent_.begin(), unsent_.end());
  unsent_.clear();
  on_turn(out, now);
}

absl::StatusOr<std::size_t> Client::take_command(std::string_view text, Sighting sighting) {
  const std::string_view line = text.substr(0, text.find(kLineEnd));
  if (line.size() == text.size()) return 0;
  const std::size_t body_at = line.size() + kLineEnd.size();

  if (line.starts_with("MSG ")) {
    std::size_t size = 0;
    std::from_chars(line.data() + line.rfind(' ') + 1, line.data() + line.size(), size);
    if (text.size() < body_at + size + kLineEnd.size()) return 0;
    on_message(as_bytes(text.substr(body_at, size)), sighting);
    return body_at + size + kLineEnd.size();
  }
  if (line.starts_with("-ERR")) return absl::UnavailableError(std::string{line});
  if (line == "PING") say("PONG\r\n");
  if (line == "PONG") on_pong(sighting);
  return body_at;
}

}  // namespace tallyrun::lab::nats
