#include "custody/starting/volume.h"

namespace tallyrun::custody {

Volume::Volume(const Context& context)
    : context_{context},
      stored_{parse_record<VolumeLabel>(context.recall(VolumeLabel::kName, store::Store::kReplicas))
                  .value_or(VolumeLabel{})} {}

void Volume::store(const VolumeLabel& label) {
  if (bears(label) || std::exchange(is_storing_, true)) return;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, label] {
        return archive.put(VolumeLabel::kName, encode_record(label), store::Store::kReplicas);
      },
      [this, label](const absl::Status& status, Instant) {
        is_storing_ = false;
        if (status.ok()) stored_ = label;
      });
}

}  // namespace tallyrun::custody
