// A client stays on its connection for as long as that works, though its address may lead to the member's
// other node by now. So a node that stands by has its clients connect again, now and then.
#pragma once

#include <mutex>

#include "api/backend.h"
#include "api/serving/call.h"

namespace tallyrun::api {

class Dismissal : public std::enable_shared_from_this<Dismissal> {
 public:
  explicit Dismissal(Backend& backend) : backend_{backend} {}

  // From the call's own thread.
  void watch(Call& call);

 private:
  void look_later(const std::shared_ptr<Loop>& loop);
  void look(const std::shared_ptr<Loop>& loop);
  // Whether any call is left to watch.
  bool dismiss_if(bool stands_by);

  Backend& backend_;
  std::mutex mutex_;
  std::vector<std::pair<std::weak_ptr<Call>, Reply>> calls_;  // a look is due unless there are none
};

}  // namespace tallyrun::api
