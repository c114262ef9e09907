#include "lab/client/channel.h"
#include "lab/client/conversations.h"
#include "lab/client/helper.h"
#include "lab/client/wire.h"
#include "tallyrun/v1/order.pb.h"

namespace tallyrun::lab {
namespace {

constexpr Duration kPunctual = 3ms;
// A longer retraction is reported as a fault of the stream.
constexpr std::size_t kTrailBlocks = 128;

// What a ledger would keep with its own state: it outlives the node and its disk.
struct Memory {
  struct Place {
    std::uint64_t next_sequence = 0;
    std::string hash;
    bool moved = false;  // since the last commit
  };
  std::mutex mutex;
  std::vector<Place> places;  // by origin
  // Of a tentative subscriber: its latest places before those, oldest first.
  std::map<std::uint64_t, std::vector<Place>> trails;
  std::uint64_t cut = 0;            // the last whole one
  std::vector<std::string> faults;  // of streams, not yet complained of
  absl::StatusCode complained_of = absl::StatusCode::kOk;
};

bool read_batch(ByteView message, Subscriber::Batch& batch) {
  std::uint64_t producer = 0, number = 0;
  const bool whole = for_each_field(message, [&](const Field& field) {
    if (field.number == v1::Batch::kProducerFieldNumber) producer = field.value;
    if (field.number == v1::Batch::kProducerSequenceFieldNumber) number = field.value;
    if (field.number == v1::Batch::kSignatureFieldNumber) batch.signature = field.bytes;
    if (field.number == v1::Batch::kPayloadFieldNumber) batch.payload = field.bytes;
    return true;
  });
  batch.serial = producer == 0 ? number - 1 : UINT64_MAX;
  return whole;
}

class Consuming final : public Channel {
 public:
  Consuming(Subscriber& subscriber, CommitSchedule schedule, Partition partition, Memory& memory,
            Orders* orders)
      : subscriber_{subscriber},
        schedule_{schedule},
        consumer_{partition.count == 1 ? "lab" : "lab-" + std::to_string(partition.first)},
        memory_{memory},
        orders_{is_tentative() ? nullptr : orders} {
    orders_ != nullptr ? read_order() : subscribe(partition);
  }

 private:
  void read_order() {
    v1::ReadOrderRequest request;
    request.set_after(memory_.cut);
    for (const Memory::Place& place : memory_.places) resumed_at_.push_back(place.next_sequence);
    forget_commits();
    follow("Order/Read", request);
  }

  void subscribe(Partition partition) {
    v1::SubscribeRequest request;
    request.set_linger_ms(2);
    for (std::size_t origin = partition.first; partition.count > 1 && origin < subscriber_.origins();
         origin += partition.count)
      request.add_origins(origin);
    if (is_tentative()) request.set_mode(v1::SubscribeRequest::MODE_TENTATIVE);
    forget_commits();
    take_moves(*request.mutable_cursor());
    forget_commits();
    // Once it has read something, its own cursor is all that counts, and its commits keep the consumer.
    if (request.cursor().positions().empty() && !is_tentative()) request.set_consumer(consumer_);
    follow("Delivery/Subscribe", request);
  }

  void follow(const std::string& method, const google::protobuf::Message& request) {
    call(method, request,
         {[this](const Slice& bytes) { return take(bytes); },
          [this](const absl::Status& status) { end(status); }});
  }

  bool is_tentative() const { return subscriber_.mode() == ReadMode::kTentative; }

  // The node may have lost them with its disk.
  void forget_commits() {
    const std::lock_guard lock{memory_.mutex};
    for (Memory::Place& place : memory_.places) place.moved = place.next_sequence > 0;
  }

  void take_moves(v1::Cursor& cursor) {
    const std::lock_guard lock{memory_.mutex};
    for (std::uint32_t origin = 0; origin < memory_.places.size(); ++origin) {
      Memory::Place& place = memory_.places[origin];
      if (!std::exchange(place.moved, false)) continue;
      v1::Position& position = *cursor.add_positions();
      position.set_origin(origin);
      position.set_next_sequence(place.next_sequence);
      position.set_hash(place.hash);
    }
  }

  bool take(const Slice& message) {
    // Checking costs least while the bytes are in this core's cache, but the socket must not be kept waiting.
    const Sighting seen = sighting();
    const bool can_wait = message.size() < Helper::kLargeBytes || seen.at - seen.absent < kPunctual;
    if (can_wait && helper_.is_idle()) {
      read(message.view(), seen);
    } else {
      helper_.run([this, own = kept(message), seen] { read(own.view(), seen); });
    }
    return !must_reconnect_;
  }

  void read(ByteView response, Sighting seen) {
    must_reconnect_ =
        must_reconnect_ || !for_each_field(response, [&](const Field& field) {
          if (orders_ != nullptr) return read_ordered(field, seen);
          if (field.number == v1::SubscribeResponse::kFaultsFieldNumber) return read_fault(field.bytes);
          return field.number != v1::SubscribeResponse::kRunsFieldNumber || read_run(field.bytes, seen);
        });
  }

  bool read_ordered(const Field& field, Sighting seen) {
    if (field.number == v1::ReadOrderResponse::kRunsFieldNumber) return read_run(field.bytes, seen);
    if (field.number != v1::ReadOrderResponse::kDigestFieldNumber) return true;
    const std::lock_guard lock{memory_.mutex};
    if (!orders_->agree(++memory_.cut, std::exchange(runs_, {}).bytes(field.bytes).finish()))
      memory_.faults.push_back("cut " + std::to_string(memory_.cut) + " differs from another site's");
    return true;
  }

  bool read_fault(ByteView message) {
    v1::StreamFault fault;
    if (!fault.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
    const std::lock_guard lock{memory_.mutex};
    if (fault.kind() == v1::StreamFault::KIND_OTHER_HISTORY && step_back(fault.origin())) return false;
    memory_.faults.push_back(fault.message());
    return true;
  }

  // By one block. If that is not enough, the next subscription is told so too.
  bool step_back(std::uint32_t origin) {
    std::vector<Memory::Place>& trail = memory_.trails[origin];
    if (trail.empty()) return false;
    memory_.places[origin] = trail.back();
    subscriber_.retract(origin, std::max(trail.back().next_sequence, kFirstSequence));
    trail.pop_back();
    return true;
  }

  void move_on(std::uint64_t origin, Memory::Place place) {
    const std::lock_guard lock{memory_.mutex};
    std::swap(place, memory_.places[origin]);
    if (!is_tentative()) return;
    std::vector<Memory::Place>& trail = memory_.trails[origin];
    if (trail.size() == 2 * kTrailBlocks) trail.erase(trail.begin(), trail.begin() + kTrailBlocks);
    trail.push_back(std::move(place));
  }

  bool read_run(ByteView run, Sighting seen) {
    std::uint64_t origin = 0, sequence = 0;
    std::string_view hash;
    const auto read_head = [&](const Field& field) {
      if (field.number == v1::Run::kOriginFieldNumber) origin = field.value;
      if (field.number == v1::Run::kFirstSequenceFieldNumber) sequence = field.value;
      if (field.number == v1::Run::kHashFieldNumber) hash = as_text(field.bytes);
      return true;
    };
    const auto read_batches = [&](const Field& field) {
      if (field.number != v1::Run::kBatchesFieldNumber) return true;
      Subscriber::Batch batch{origin, sequence++};
      if (!read_batch(field.bytes, batch)) return false;
      subscriber_.delivered(batch, seen);
      return true;
    };
    if (!for_each_field(run, read_head)) return false;
    if (orders_ != nullptr) {
      runs_.fixed(origin).fixed(sequence).bytes(as_bytes(hash));
      // A new call begins at the beginning of the cut.
      if (origin < subscriber_.origins() && sequence < resumed_at_[origin]) return true;
    }
    if (!for_each_field(run, read_batches)) return false;
    if (origin < subscriber_.origins()) move_on(origin, {sequence, std::string{hash}, true});
    return true;
  }

  void complain_of_faults(Moment now) {
    const std::lock_guard lock{memory_.mutex};
    for (const std::string& fault : std::exchange(memory_.faults, {}))
      subscriber_.complain(now, "a stream stopped: " + fault);
  }

  void act(Moment now) override {
    complain_of_faults(now);
    if (must_reconnect_) hang_up();
    const std::int64_t round = (now + schedule_.phase) / schedule_.period;
    if (is_tentative() || committing_ || std::exchange(round_, round) == round) return;
    v1::CommitRequest request;
    request.set_consumer(consumer_);
    take_moves(*request.mutable_cursor());
    if (request.cursor().positions().empty()) return;
    committing_ = true;
    call("Delivery/Commit", request,
         {[](const Slice&) { return true; },
          [this](const absl::Status& status) {
            committing_ = false;
            if (status.ok()) return;
            forget_commits();
            complain("a commit", status);
          }});
  }

  void end(const absl::Status& status) {
    complain("the subscription", status);
    hang_up();
  }

  void complain(const std::string& call, const absl::Status& status) {
    if (absl::IsUnavailable(status) || std::exchange(memory_.complained_of, status.code()) == status.code())
      return;
    subscriber_.complain(sighting().at, call + " ended: " + status.ToString());
  }

  Subscriber& subscriber_;
  CommitSchedule schedule_;
  std::string consumer_;
  Memory& memory_;
  Orders* orders_;
  ledger::Hasher runs_;                    // of the cut that is being read
  std::vector<std::uint64_t> resumed_at_;  // by origin
  std::int64_t round_ = 0;                 // of the schedule, at the last commit
  bool committing_ = false;
  std::atomic<bool> must_reconnect_ = false;  // after a malformed message, or a step back
  Helper helper_{Helper::Awaited::kYes};
};

}  // namespace

Opener consuming(Subscriber& subscriber, CommitSchedule schedule, Partition partition, Orders* orders) {
  auto memory = std::make_shared<Memory>();
  memory->places.resize(subscriber.origins());
  return [&subscriber, schedule, partition, memory, orders] {
    return std::make_unique<Consuming>(subscriber, schedule, partition, *memory, orders);
  };
}

}  // namespace tallyrun::lab
