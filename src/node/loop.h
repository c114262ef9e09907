// The engine's thread: datagrams and completions go in, trains and jobs come out.
#pragma once

#include "engine/engine.h"
#include "net/transport.h"
#include "node/executors.h"

namespace tallyrun::node {

class Loop {
 public:
  // Given each poll's output, after its trains have been sent.
  using AfterPoll = std::function<void(const engine::Output&, Instant now)>;

  Loop(engine::Engine& engine, net::Transport& transport, Executors& executors, Mailbox& mailbox,
       AfterPoll after_poll);
  ~Loop();

 private:
  void run(const std::stop_token& stop);
  // True if more is waiting.
  bool receive();
  void poll();
  void rest();

  engine::Engine& engine_;
  net::Transport& transport_;
  Executors& executors_;
  Mailbox& mailbox_;
  const AfterPoll after_poll_;
  std::jthread thread_;
};

}  // namespace tallyrun::node
