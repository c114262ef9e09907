// Where the parts of custody put what they have to say: to peers, to the log, and to the metrics.
#pragma once

#include "custody/interface/status.h"
#include "custody/talking/message.h"
#include "streams/carrier.h"

namespace tallyrun::custody {

class Outbox {
 public:
  explicit Outbox(streams::Carrier& carrier) : carrier_{carrier} {}

  // A reply repeats parts of its question, so its size is no invariant of ours.
  void send(MemberId peer, const Message& message) {
    Bytes text = encode(message);
    text.size() <= streams::kMessageBytesMax ? carrier_.send_message(peer, std::move(text))
                                             : void(++counters.malformed_messages);
  }

  void inform(std::string_view topic, std::string text) {
    notices_.push_back({Notice::Severity::kInfo, topic, std::move(text)});
  }
  void warn(std::string_view topic, std::string text) {
    notices_.push_back({Notice::Severity::kWarning, topic, std::move(text)});
  }
  void alarm(std::string_view topic, std::string text) {
    notices_.push_back({Notice::Severity::kError, topic, std::move(text)});
  }
  // These use up only that member's part of the log.
  void warn(std::string_view topic, MemberId about, std::string text) {
    notices_.push_back({Notice::Severity::kWarning, topic, std::move(text), about});
  }
  void alarm(std::string_view topic, MemberId about, std::string text) {
    notices_.push_back({Notice::Severity::kError, topic, std::move(text), about});
  }
  std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }

  Counters counters;

 private:
  streams::Carrier& carrier_;
  std::vector<Notice> notices_;
};

}  // namespace tallyrun::custody
