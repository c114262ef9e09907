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

  // These are for the call's own thread. Any call of a producer or reader can be its connection's last.
  void on_call(Call& call);
  // One that would never end by itself is also ended.
  void watch(Call& call);

 private:
  void look_later(const std::shared_ptr<Loop>& loop);
  void look(const std::shared_ptr<Loop>& loop);
  // Whether another look is due.
  bool dismiss_if(bool stands_by);

  Backend& backend_;
  std::mutex mutex_;
  std::vector<std::pair<std::weak_ptr<Call>, Reply>> calls_;
  bool is_look_due_ = false, stood_by_ = false;
};

}  // namespace tallyrun::api
