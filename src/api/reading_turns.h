// When and where the stores are read for one call.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "api/serving/call.h"

namespace tallyrun::api {

// A read takes as long as the disk likes, so the loop of the other calls makes none. It has a reader's call
// if that came beside another on one connection, and then leaves the reading to `readers`.
class ReadingTurns {
 public:
  ReadingTurns(const Call& call, asio::thread_pool& readers, const Loop* calls_loop)
      : loop_{call.loop()},
        outbox_{call.route().outbox},
        slot_{call.slot()},
        elsewhere_{loop_.get() == calls_loop ? &readers : nullptr} {}

  // The same, but on `replayers`. Only a read for which all others wait does not queue there.
  ReadingTurns among(asio::thread_pool& replayers) const {
    ReadingTurns turns = *this;
    turns.replayers_ = &replayers;
    return turns;
  }

  // Runs `read()` as soon as the outbox has room, and then `take(reader, result)` on the call's loop. The
  // result must carry its own charge.
  template <typename Reader, typename Read, typename Take>
  void run(Reader& reader, Read read, Take take, Budget::Charge turn = nullptr) const {
    const Handle<Reader> handle{loop_, reader.weak_from_this()};
    // Nobody knows how large the next block is, so those who had to wait read one at a time.
    if (!turn && outbox_.spent()) {
      return outbox_.queue(outbox_.bytes(), reader.weak_from_this(),
                           [=, *this](const Budget::Charge& charge) {
                             handle.post([=, *this](Reader& served) { run(served, read, take, charge); });
                           });
    }
    asio::thread_pool* const pool = replayers_ != nullptr && !turn ? replayers_ : elsewhere_;
    if (pool == nullptr) return take(reader, read());
    asio::post(*pool, [=, *this, alive = reader.weak_from_this()] {
      if (alive.expired()) return;
      if (!turn && outbox_.spent()) return handle.post([=, *this](Reader& late) { run(late, read, take); });
      handle.post([take, result = read()](Reader& served) { take(served, result); });
    });
  }

 private:
  std::shared_ptr<Loop> loop_;
  Budget outbox_;
  Budget::Charge slot_;  // so that cancelling calls does not pile up reads
  asio::thread_pool* elsewhere_;
  asio::thread_pool* replayers_ = nullptr;
};

}  // namespace tallyrun::api
