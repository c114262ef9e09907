// Reads cut after cut. Within one, the streams take turns as in delivering/cut_reader.h, with the cut's
// number in decimal digits as the seed.
#pragma once

#include "custody/delivering/feed.h"
#include "custody/interface/order.h"
#include "custody/ordering/cut_log.h"

namespace tallyrun::custody {

class OrderReader final : public OrderedSubscription {
 public:
  OrderReader(store::Archive& archive, const Feed& feed, CutLog& log, const OrderPosition& after,
              CutLog::Wake wake)
      : archive_{archive}, feed_{feed}, log_{log}, after_{after}, wake_{std::move(wake)} {}
  ~OrderReader() override { log_.cancel(wake_); }

  absl::StatusOr<OrderedReading> read(std::size_t bytes) override;

 private:
  absl::Status begin_cut();
  absl::StatusOr<store::StoredBlock> read_block(MemberId origin, ledger::Sequence next);
  std::string why_no_cut_comes() const;
  OrderedReading wait(OrderedReading reading, const std::string& reason, std::uint64_t after);
  absl::Status read_turns(std::size_t bytes, std::vector<Run>& runs);

  store::Archive& archive_;
  const Feed& feed_;
  CutLog& log_;
  OrderPosition after_;
  const CutLog::Wake wake_;
  std::deque<order::Milestone> ahead_;  // the first is the cut that is being read
  order::Counts read_;
  std::deque<MemberId> turns_;  // the streams that have more in that cut
  std::string waiting_;         // as it was told
};

}  // namespace tallyrun::custody
