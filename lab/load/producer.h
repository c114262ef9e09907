// One site's open-loop load, whatever the protocol: what is due, what is in doubt, and how it ended.
#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "lab/history/history.h"
#include "lab/load/auditor.h"
#include "lab/load/payloads.h"
#include "scenario/load.h"

namespace tallyrun::lab {

class Producer {
 public:
  struct Attempt {
    Serial serial = 0;
    std::size_t payload_bytes = 0;
    Duration patience{};  // until its deadline; zero for a retry after that
  };

  Producer(const scenario::Scenario& scenario, std::size_t site, SiteHistory& history);

  // For conversations. `next` gives retries first, in order; what it gives counts as sent.
  std::optional<Attempt> next(Moment now);
  // Apart from the rest, so one other thread may do it.
  void fill(Serial serial, MutableByteView payload) { payloads_.fill(site_, serial, payload); }
  void signed_with(Serial serial, ByteView signature);
  void saved(Serial serial, std::uint64_t incarnation, std::uint64_t sequence, Sighting sighting);
  void refused(Serial serial, Sighting sighting);
  // The node could not tell. After a pause, it is tried again.
  void unsure(Serial serial, Moment now);
  void complain(Moment at, std::string what) { complaints_.push_back({at, std::move(what)}); }

  // Takes in what has fallen due, and gives up on what could not be sent before its deadline. Says when there
  // may be something to send.
  Moment advance(Moment now);
  // Everything unanswered will be tried again.
  void connection_lost() {
    retries_ = unanswered_;
    unsigned_ = 0;
  }

  // How many later batches have been taken up.
  std::size_t followers_of(Serial serial) const { return fresh_ - serial - 1; }

  // Before the first batch: `watcher` is shown each signature before it is sent.
  void show_signatures(std::function<void(Serial, ByteView)> watcher) { watcher_ = std::move(watcher); }
  void show_receipts(Auditor& auditor) { auditor_ = &auditor; }
  Auditor* auditor() const { return auditor_; }
  const std::vector<Failure>& complaints() const { return complaints_; }
  Punctuality punctuality() const { return punctuality_; }

  // For any thread.
  struct Progress {
    std::atomic<std::uint64_t> saved_bytes = 0, saved = 0, refused = 0;
    std::atomic<std::uint64_t> sequence_last = 0;  // the highest of the latest incarnation
    std::atomic<bool> finished = false;            // the load has ended, and every offer has its outcome
  };
  const Progress& progress() const { return progress_; }
  // So many more must be saved of the batches that fall due after `since`. When the load is over, it goes on
  // offering batches until they are.
  void owe(std::size_t batches, Moment since) {
    owed_since_ = since;
    owed_ += batches;
  }
  std::size_t owed() const { return owed_; }
  // Nothing more of the scenario's load falls due.
  void end_load() { load_ended_ = true; }

 private:
  void offer_owed(std::size_t batches, Moment now);
  bool waiting() const;
  Serial take_waiting();
  Offer* answer(Serial serial, Sighting sighting);

  std::size_t site_;
  Moment deadline_;
  SiteHistory& history_;
  Payloads payloads_;
  scenario::Load load_;
  std::optional<scenario::Offer> upcoming_;
  std::atomic<bool> load_ended_ = false;
  Moment offer_owed_at_{};
  std::uint32_t owed_batch_bytes_;
  std::atomic<std::size_t> owed_ = 0;
  std::atomic<Moment> owed_since_{};
  // Not sent yet: all from `fresh_` on, and those that are near their deadline.
  Serial fresh_ = 0;
  std::deque<Serial> stale_;
  std::set<Serial> unanswered_, retries_;
  std::size_t unsigned_ = 0;  // attempts that the conversation has taken, and is still preparing
  Moment paused_until_ = Moment::min();
  std::uint64_t incarnation_ = 0;
  Moment turn_{};
  bool sent_this_turn_ = false;
  Moment rested_{};  // the last turn in which nothing was due, or the node would take nothing
  Punctuality punctuality_;
  std::vector<Failure> complaints_;
  std::function<void(Serial, ByteView)> watcher_;
  Auditor* auditor_ = nullptr;
  Progress progress_;
};

}  // namespace tallyrun::lab
