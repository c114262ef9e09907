#pragma once

#include <string>
#include <string_view>

#include "lab/load/conversation.h"

namespace tallyrun::lab::nats {

// The part of the NATS client protocol that every connection needs. A line of text, ended by CR LF, is a
// command; the last word of MSG and PUB is the size of the body that follows it.
class Client : public Conversation {
 public:
  absl::Status hear(ByteView bytes, Sighting sighting) final;
  void speak(Bytes& out, Moment now) final;

 protected:
  // Sent with the next speak().
  void say(std::string_view text) { unsent_ += text; }

  virtual void on_message(ByteView /*body*/, Sighting) {}
  // The server has dealt with everything that came before the matching PING.
  virtual void on_pong(Sighting) {}
  virtual void on_turn(Bytes& /*out*/, Moment /*now*/) {}

 private:
  // How many bytes the first command took, or zero if it is not whole yet.
  absl::StatusOr<std::size_t> take_command(std::string_view text, Sighting sighting);

  std::string unsent_ = "CONNECT {\"verbose\":false}\r\n";
  std::string unread_;
};

}  // namespace tallyrun::lab::nats
