#include "net/sealer.h"

#include <bit>

namespace tallyrun::net {
namespace {

// Large enough to repay a hand-over between threads.
constexpr std::size_t kJobBytes = 384 << 10;
// So much is sent at once, so that the next train is sealed into the same cache lines.
constexpr std::size_t kSendBytes = 32 << 10;

}  // namespace

Sealer::Sealer(const Settings& settings, UdpSocket& socket, Counters& counters, Complain complain)
    : settings_{settings}, socket_{socket}, counters_{counters}, complain_{std::move(complain)} {}

void Sealer::add(const Way& way, const LazyBytes& datagrams, std::size_t size) {
  TALLYRUN_CHECK(size > 0 && size + kSealBytes <= kMessageBytesMax);
  const std::shared_ptr<Session>& session = way.session;
  const std::uint32_t flags = way.acknowledges ? kAcknowledges : 0;
  const std::size_t piece_bytes_max =
      size * std::min(kMessageDatagramsMax, kMessageBytesMax / (size + kSealBytes));
  for (std::size_t from = 0; from < datagrams.size(); from += piece_bytes_max) {
    const std::size_t bytes = std::min(piece_bytes_max, datagrams.size() - from);
    const std::size_t count = (bytes + size - 1) / size;
    TALLYRUN_CHECK(session->datagrams_sealed + count <= kCountMax);
    filling_.pieces.push_back({session, way.route,
                               flags | static_cast<std::uint32_t>(session->datagrams_sealed), datagrams, from,
                               bytes, size});
    session->datagrams_sealed += count;
    filling_.sealed_bytes += bytes + count * kSealBytes;
    if (filling_.sealed_bytes >= kJobBytes) flush();
  }
}

void Sealer::flush() {
  if (filling_.pieces.empty()) return;
  if (!settings_.on_queued) {
    send(filling_);
    filling_.pieces.clear();
    filling_.sealed_bytes = 0;
    return;
  }
  std::unique_lock lock{mutex_};
  job_taken_.wait(lock, [&] { return queued_bytes_ <= settings_.queue_bytes; });
  queued_bytes_ += filling_.sealed_bytes;
  queue_.push_back(std::exchange(filling_, {}));
  lock.unlock();
  settings_.on_queued();
}

bool Sealer::send_some() {
  std::size_t sent = 0;
  const std::unique_lock sealing{sealing_, std::try_to_lock};
  while (sealing && sent < kJobBytes && queued_bytes_ > 0) {
    const Job job = take_job();
    send(job);
    sent += job.sealed_bytes;
  }
  return sent > 0;
}

Sealer::Job Sealer::take_job() {
  const std::lock_guard lock{mutex_};
  Job job = std::move(queue_.front());
  queue_.pop_front();
  queued_bytes_ -= job.sealed_bytes;
  job_taken_.notify_one();
  return job;
}

std::uint8_t* Sealer::seal(const Piece& piece, std::uint8_t* to) {
  std::uint8_t* const begin = to;
  const LazyBytes& train = piece.train;
  if (train.is_lazy()) plaintext_.resize(std::max(plaintext_.size(), train.size()));
  ByteView left = (train.is_lazy() ? ByteView{plaintext_} : train.view()).subspan(piece.from, piece.bytes);
  SealHeader header{settings_.self, piece.session->key_number, piece.first_counter};
  const auto seal_until = [&](const std::uint8_t* end) {
    for (; !left.empty(); ++header.counter) {
      const ByteView plaintext = left.first(std::min(left.size(), piece.datagram_bytes));
      if (std::to_address(plaintext.end()) > end) return;
      cipher_.seal(piece.session->sealing_key, header, plaintext, to);
      to += plaintext.size() + kSealBytes;
      left = left.subspan(plaintext.size());
    }
  };
  if (train.is_lazy() && (written_ == nullptr || !written_->is_copy_of(train))) {
    written_ = &train;
    train.write_to(plaintext_.data(), std::cref(seal_until));
  }
  seal_until(std::to_address(left.end()));
  messages_.push_back({piece.route.to, {begin, to}, piece.datagram_bytes + kSealBytes});
  return to;
}

void Sealer::send(const Job& job) {
  sealed_.resize(std::max(sealed_.size(), std::min(job.sealed_bytes, kSendBytes + kMessageBytesMax)));
  written_ = nullptr;
  for (auto piece = job.pieces.begin(); piece != job.pieces.end(); messages_.clear()) {
    const std::shared_ptr<const SparePort>& port = piece->route.from;
    std::uint8_t* end = sealed_.data();
    while (piece != job.pieces.end() && piece->route.from == port &&
           std::cmp_less(end - sealed_.data(), kSendBytes))
      end = seal(*piece++, end);
    report((port ? *port->socket : socket_).send(messages_));
  }
}

void Sealer::report(const UdpSocket::Losses& losses) {
  for (const Endpoint& peer : losses.unsegmented) {
    if (!std::has_single_bit(++counters_.trains_unsegmented)) continue;  // so it is said ever more rarely
    complain_("no_segmentation", "the route to " + to_string(peer) +
                                     " cannot segment UDP, so sending there takes "
                                     "more CPU; turn on the device's checksum offload, or bypass the tunnel");
  }
  if (losses.messages == 0) return;
  counters_.messages_unsent += losses.messages;
  // A packet too large for the device is a probe that has failed early.
  if (losses.last_error != EMSGSIZE)
    complain_("send_failed", std::system_category().message(losses.last_error));
}

}  // namespace tallyrun::net
