#include "lab/client/channel.h"
#include "lab/client/conversations.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::lab {
namespace {

class Certifying final : public Channel {
 public:
  explicit Certifying(Auditor& auditor) : auditor_{auditor} { auditor.connection_lost(); }

 private:
  void act(Moment) override {
    while (const std::optional<Auditor::Request> wanted = auditor_.next()) {
      v1::AwaitRequest request;
      TALLYRUN_CHECK(request.mutable_receipt()->ParseFromString(wanted->receipt));
      request.set_level(v1::LEVEL_COMMITTED);
      request.set_certify(true);
      call("Submission/Await", request,
           {std::bind_front(&Certifying::take, this, wanted->number),
            std::bind_front(&Certifying::end, this, wanted->number)});
    }
  }

  bool take(std::size_t number, const Slice& bytes) {
    v1::AwaitResponse response;
    if (!parse(bytes, response)) return false;
    auditor_.certified(number, as_bytes(response.certified().SerializeAsString()), sighting().at);
    return true;
  }

  void end(std::size_t number, const absl::Status& status) {
    absl::IsUnavailable(status) || absl::IsResourceExhausted(status) ? hang_up() : auditor_.give_up(number);
  }

  Auditor& auditor_;
};

}  // namespace

Opener certifying(Auditor& auditor) {
  return [&auditor] { return std::make_unique<Certifying>(auditor); };
}

}  // namespace tallyrun::lab
