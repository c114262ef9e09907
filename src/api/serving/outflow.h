// What a connection has framed, and its socket has yet to take.
#pragma once

#include <deque>

#include "api/serving/budget.h"
#include "api/serving/loop.h"
#include "api/serving/progress.h"
#include "api/serving/socket.h"

namespace tallyrun::api {

// A message on its way out. It is charged until the last of it has left the process, or is thrown away: the
// end of its call does not free it.
struct Response {
  Budget outbox;
  Budget::Charge charge;
  std::deque<Slice> unframed;
  std::size_t bytes_unframed = 0;
  Loop::Task on_written;
};

class Outflow {
 public:
  bool empty() const { return pieces_.empty(); }
  // Enough for one write. Nothing more should be framed.
  bool full() const;

  void add_copy(ByteView bytes);
  // The next bytes of the response.
  void add(const std::shared_ptr<Response>& response, std::size_t bytes);
  // As much as the socket takes. Adds to `written` what waited for that. False if the connection is over.
  [[nodiscard]] bool write_to(Socket& socket, std::vector<Loop::Task>& written);

  void on_tick();
  bool abandoned() const { return progress_.abandoned(); }
  // It has stalled, and holds memory that has run out.
  bool is_in_the_way() const;

 private:
  struct Piece {
    Slice bytes;
    std::shared_ptr<Response> response;  // null for a copy
    bool is_last = false;
  };

  void drop(std::size_t bytes, std::vector<Loop::Task>& written);

  std::deque<Piece> pieces_;
  std::size_t bytes_ = 0;
  std::size_t bytes_copied_ = 0;  // since it was last empty
  Progress progress_;
};

}  // namespace tallyrun::api
