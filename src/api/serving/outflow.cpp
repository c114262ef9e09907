#include "api/serving/outflow.h"

#include <algorithm>

namespace tallyrun::api {
namespace {

constexpr std::size_t kWriteBytes = 1 << 20;
// Copies are charged to no budget, so they are few.
constexpr std::size_t kCopiedBytesMax = 8 << 10, kCopyOverhead = 96;

}  // namespace

bool Outflow::full() const { return bytes_ >= kWriteBytes || bytes_copied_ >= kCopiedBytesMax; }

void Outflow::add_copy(ByteView bytes) {
  pieces_.push_back({Slice::copy_of(bytes)});
  bytes_ += bytes.size();
  bytes_copied_ += bytes.size() + kCopyOverhead;
}

void Outflow::add(const std::shared_ptr<Response>& response, std::size_t bytes) {
  bytes_ += bytes;
  while (bytes > 0) {
    Slice& next = response->unframed.front();
    const std::size_t count = std::min(bytes, next.size());
    bytes -= count;
    response->bytes_unframed -= count;
    pieces_.push_back({next.part(0, count), response, response->bytes_unframed == 0});
    next = next.after(count);
    if (next.empty()) response->unframed.pop_front();
  }
}

bool Outflow::write_to(Socket& socket, std::vector<Loop::Task>& written) {
  std::vector<ByteView> views;
  while (!pieces_.empty()) {
    views.clear();
    for (const Piece& piece : pieces_) views.push_back(piece.bytes.view());
    const std::optional<std::size_t> count = socket.write(views);
    if (count.value_or(0) == 0) return count.has_value();
    progress_.on_moved(*count);
    drop(*count, written);
  }
  bytes_copied_ = 0;
  progress_ = {};
  return true;
}

void Outflow::drop(std::size_t bytes, std::vector<Loop::Task>& written) {
  bytes_ -= bytes;
  for (; bytes > 0 && bytes >= pieces_.front().bytes.size(); pieces_.pop_front()) {
    const Piece& piece = pieces_.front();
    bytes -= piece.bytes.size();
    if (piece.is_last) written.push_back(std::move(piece.response->on_written));
  }
  if (bytes > 0) pieces_.front().bytes = pieces_.front().bytes.after(bytes);
}

void Outflow::on_tick() {
  if (!pieces_.empty()) progress_.on_tick();
}

bool Outflow::is_in_the_way() const {
  return progress_.stalled() && std::ranges::any_of(pieces_, [](const Piece& piece) {
           return piece.response && piece.response->outbox.spent();
         });
}

}  // namespace tallyrun::api
