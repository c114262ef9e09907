#include "net/sealer.h"

#include <bit>

namespace tallyrun::net {
namespace {

// Large enough to repay a hand-over between threads, small enough to stay in a core's cache.
constexpr std::size_t kJobBytes = 384 << 10;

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
    seal(filling_);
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
  while (sent < kJobBytes && has_queued()) {
    const Job job = take_job();
    seal(job);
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

void Sealer::seal(const Job& job) {
  if (sealed_.size() < job.sealed_bytes) sealed_.resize(job.sealed_bytes);
  messages_.clear();
  std::uint8_t* end = sealed_.data();
  const LazyBytes* written = nullptr;  // a relay sends one train to many peers
  for (const Piece& piece : job.pieces) {
    if (piece.train.is_lazy() && (written == nullptr || !written->is_copy_of(piece.train))) {
      written = &piece.train;
      if (plaintext_.size() < written->size()) plaintext_.resize(written->size());
      written->write_to(plaintext_.data());
    }
    const ByteView train = piece.train.is_lazy() ? plaintext_ : piece.train.view();
    std::uint8_t* const begin = end;
    SealHeader header{settings_.self, piece.session->key_number, piece.first_counter};
    Message{.bytes = train.subspan(piece.from, piece.bytes), .segment_bytes = piece.datagram_bytes}
        .for_each_datagram([&](ByteView plaintext) {
          cipher_.seal(piece.session->sealing_key, header, plaintext, end);
          end += plaintext.size() + kSealBytes;
          ++header.counter;
        });
    messages_.push_back({piece.route.to, {begin, end}, piece.datagram_bytes + kSealBytes});
  }
}

void Sealer::send(const Job& job) {
  for (std::size_t begin = 0, end = 0; begin < messages_.size(); begin = end) {
    const std::shared_ptr<const SparePort>& port = job.pieces[begin].route.from;
    while (end < messages_.size() && job.pieces[end].route.from == port) ++end;
    report((port ? *port->socket : socket_).send(std::span{messages_}.subspan(begin, end - begin)));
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
