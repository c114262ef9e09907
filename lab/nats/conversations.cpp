#include "lab/nats/conversations.h"

#include <fmt/format.h>

#include <deque>
#include <sstream>

#include "base/random.h"
#include "lab/nats/client.h"

namespace tallyrun::lab::nats {
namespace {

// A message is this, then the payload. The signature only has the right size: NATS checks none.
struct Label {
  std::uint32_t origin;
  Serial serial;
  std::uint32_t sequence;
  std::array<std::uint8_t, scenario::kSignatureBytes> signature;
};

// What a site's publisher remembers from one connection to the next.
struct Outbox {
  std::size_t site;
  Producer& producer;
  Rate pace;
  Duration free_at{};
  std::uint32_t sequence_next = kFirstSequence;
  std::map<Serial, std::uint32_t> sequences;  // Of the unanswered, so that a retry is the same message.
};

class Publishing : public Client {
 public:
  explicit Publishing(Outbox& outbox) : outbox_{outbox} {}

 private:
  void on_turn(Bytes& out, Moment now) override {
    constexpr std::size_t kMostInOneTurn = 1 << 20;
    constexpr Duration kSlack = 5ms;  // Turns come only every millisecond or so.
    while (outbox_.free_at <= now && out.size() < kMostInOneTurn) {
      const std::optional<Producer::Attempt> attempt = outbox_.producer.next(now);
      if (!attempt) return;
      publish(*attempt, out);
      outbox_.free_at = std::max(outbox_.free_at, now - kSlack) +
                        outbox_.pace.time_for(sizeof(Label) + attempt->payload_bytes);
    }
  }

  void publish(const Producer::Attempt& attempt, Bytes& out) {
    const auto append = [&](ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); };
    const Label label = label_for(attempt.serial);
    outbox_.producer.signed_with(attempt.serial, label.signature);
    append(as_bytes(fmt::format("PUB batches {}\r\n", sizeof label + attempt.payload_bytes)));
    append({reinterpret_cast<const std::uint8_t*>(&label), sizeof label});
    out.resize(out.size() + attempt.payload_bytes);
    outbox_.producer.fill(attempt.serial, MutableByteView{out}.last(attempt.payload_bytes));
    append(as_bytes("\r\nPING\r\n"));
    awaited_.push_back(attempt.serial);
  }

  Label label_for(Serial serial) {
    if (outbox_.sequences.try_emplace(serial, outbox_.sequence_next).second) ++outbox_.sequence_next;
    Label label{static_cast<std::uint32_t>(outbox_.site), serial, outbox_.sequences[serial], {}};
    Random random{outbox_.site << 32 | serial};
    for (std::uint8_t& byte : label.signature) byte = static_cast<std::uint8_t>(random.next());
    return label;
  }

  void on_pong(Sighting sighting) override {
    if (awaited_.empty()) return;
    const Serial serial = awaited_.front();
    awaited_.pop_front();
    outbox_.producer.saved(serial, 1, outbox_.sequences.extract(serial).mapped(), sighting);
  }

  Outbox& outbox_;
  std::deque<Serial> awaited_;
};

class Subscribing : public Client {
 public:
  explicit Subscribing(Subscriber& subscriber) : subscriber_{subscriber} { say("SUB batches 1\r\n"); }

 private:
  void on_message(ByteView body, Sighting sighting) override {
    Label label;
    if (body.size() < sizeof label)
      return subscriber_.complain(sighting.at, "delivered a message that nobody sent");
    std::memcpy(&label, body.data(), sizeof label);
    subscriber_.delivered(
        {label.origin, label.sequence, label.serial, body.subspan(sizeof label), label.signature}, sighting);
  }

  Subscriber& subscriber_;
};

class Observing : public Client {
 public:
  Observing(std::size_t site, Mesh& mesh, Inquiry& inquiry)
      : site_{site}, mesh_{mesh}, inquiry_{inquiry}, heard_(mesh.size()) {
    say("SUB greetings 1\r\n");
  }

 private:
  static constexpr Duration kGreetingGap = 250ms;
  static constexpr unsigned kGreetingsNeeded = 40;

  struct Heard {
    unsigned last = 0;
    unsigned in_a_row = 0;
  };

  void on_turn(Bytes& /*out*/, Moment now) override {
    if (inquiry_.question()) say("PING\r\n");
    if (now < greeting_due_ || std::all_of(mesh_.begin(), mesh_.end(), std::identity{})) return;
    greeting_due_ = now + moment_of(kGreetingGap);
    const std::string greeting = fmt::format("{} {}", site_, ++greetings_);
    say(fmt::format("PUB greetings {}\r\n{}\r\n", greeting.size(), greeting));
  }

  void on_message(ByteView body, Sighting /*sighting*/) override {
    std::size_t site = 0;
    unsigned number = 0;
    if (!(std::istringstream{std::string{as_text(body)}} >> site >> number) || site >= heard_.size()) return;
    heard_[site] = {number, number == heard_[site].last + 1 ? heard_[site].in_a_row + 1 : 1};
    const auto steady = [](Heard heard) { return heard.in_a_row >= kGreetingsNeeded; };
    mesh_[site_] = std::all_of(heard_.begin(), heard_.end(), steady);
  }

  void on_pong(Sighting /*sighting*/) override { inquiry_.answer({.ready = mesh_[site_], .json = "{}"}); }

  std::size_t site_;
  Mesh& mesh_;
  Inquiry& inquiry_;
  std::vector<Heard> heard_;
  unsigned greetings_ = 0;
  Moment greeting_due_ = Moment::min();
};

}  // namespace

Opener publish(std::size_t site, Producer& producer, Rate pace) {
  return [outbox = std::make_shared<Outbox>(Outbox{site, producer, pace})] {
    return std::make_unique<Publishing>(*outbox);
  };
}

Opener subscribe(Subscriber& subscriber) {
  return [&subscriber] { return std::make_unique<Subscribing>(subscriber); };
}

Opener observe(std::size_t site, Mesh& mesh, Inquiry& inquiry) {
  return [site, &mesh, &inquiry] { return std::make_unique<Observing>(site, mesh, inquiry); };
}

}  // namespace tallyrun::lab::nats
