// Wants certificates for a sample of one site's receipts, whatever the protocol.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "base/random.h"
#include "lab/history/history.h"

namespace tallyrun::lab {

// Any thread may call it.
class Auditor {
 public:
  Auditor(const scenario::Scenario& scenario, std::size_t site, double sampled_share, SiteHistory& history);
  // The same for every site, so that each batch is as likely to be drawn.
  static double sampled_share(const scenario::Scenario& scenario);

  // Only now is the batch drawn or not, so its node could not know.
  void on_receipt(Serial serial, const std::function<std::string()>& encode);

  struct Request {
    std::size_t number = 0;
    std::string receipt;
  };
  // For conversations. What it gives counts as asked.
  std::optional<Request> next();
  void certified(std::size_t number, ByteView certificate, Moment at);
  // The node will never have one.
  void give_up(std::size_t number);
  // Everything unanswered will be asked again.
  void connection_lost();

  // No receipt can come before then.
  void expect_receipts(Moment from) { receipts_from_ = from; }
  // When there may be something to ask.
  Moment due(Moment now) const;

 private:
  const double sampled_share_;
  std::atomic<Moment> receipts_from_{};
  mutable std::mutex mutex_;
  Random random_;
  std::deque<Certification>& record_;
  std::map<std::size_t, std::string> unanswered_;  // by their places in the record
  std::size_t asked_end_ = 0;
};

}  // namespace tallyrun::lab
