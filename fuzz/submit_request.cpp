// What our own parser accepts, the generated one must read alike.
#include "api/submit_request.h"

#include "fuzz/target.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::fuzz {

std::vector<Bytes> examples() {
  v1::SubmitRequest request;
  request.set_admission_timeout_ms(1000);
  request.mutable_batch()->set_producer(1);
  request.mutable_batch()->set_producer_sequence(300);
  request.mutable_batch()->set_signature(std::string(64, 's'));
  request.mutable_batch()->set_payload("pay 10 to B");
  return {bytes_of(request.SerializeAsString())};
}

void check(ByteView input) {
  const absl::StatusOr<api::SubmitRequest> ours = api::parse_submit_request(Slice::copy_of(input));
  if (!ours.ok()) return;
  v1::SubmitRequest theirs;
  TALLYRUN_CHECK(theirs.ParseFromArray(input.data(), static_cast<int>(input.size())));
  const v1::Batch& batch = theirs.batch();
  TALLYRUN_CHECK(ours->admission_timeout == theirs.admission_timeout_ms() * 1ms);
  TALLYRUN_CHECK(static_cast<std::uint32_t>(ours->batch.producer) == batch.producer());
  TALLYRUN_CHECK(ours->batch.producer_sequence == batch.producer_sequence());
  TALLYRUN_CHECK(ours->has_signature == (as_text(ours->batch.signature) == batch.signature()));
  TALLYRUN_CHECK(as_text(ours->batch.payload.view()) == batch.payload());
}

}  // namespace tallyrun::fuzz
