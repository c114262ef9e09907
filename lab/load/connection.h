// A client's TCP connection, which comes back by itself and knows when it was last seen empty.
#pragma once

#include <netinet/in.h>

#include "lab/load/clock.h"
#include "lab/load/conversation.h"
#include "lab/wan/descriptor.h"

namespace tallyrun::lab {

// "127.0.0.1:7401", or an IPv4 host's name and a port.
absl::StatusOr<sockaddr_in> resolve(const std::string& address);
// In the calling thread's network namespace, where it stays.
wan::Descriptor open_tcp_socket();
// Gives a socket from elsewhere the options of one from open_tcp_socket().
void tune_tcp_socket(int socket);

class Connection {
 public:
  // The one socket is used for every attempt.
  Connection(wan::Descriptor socket, sockaddr_in address, Opener opener);

  int socket() const { return socket_.get(); }

  // Both give the number of bytes moved.
  std::size_t read(const Clock& clock, MutableByteView spare);
  std::size_t write(Moment now);
  bool has_unsent() const { return written_ < out_.size() + lent_.size(); }
  // Nothing that has not been read had arrived by then.
  void found_empty(Moment moment) { empty_at_ = moment; }

 private:
  void connect(Moment now);
  void drop();

  wan::Descriptor socket_;
  sockaddr_in address_;
  Opener opener_;
  std::unique_ptr<Conversation> conversation_;
  Moment attempt_next_ = Moment::min();
  Moment empty_at_{};
  Bytes out_;
  Slice lent_;  // follows it
  std::size_t written_ = 0;
};

}  // namespace tallyrun::lab
