#include "api/call.h"

#include <google/protobuf/empty.pb.h>

#include "rpc/convert.h"

namespace tallyrun::api {

grpc::ByteBuffer serialize(const google::protobuf::Message& message) {
  const grpc::Slice slice{message.ByteSizeLong()};
  message.SerializeWithCachedSizesToArray(const_cast<std::uint8_t*>(slice.begin()));
  return {&slice, 1};
}

std::string Call::client() const {
  const std::shared_ptr<const grpc::AuthContext> peer = context_.auth_context();
  const auto names = peer ? peer->FindPropertyValues("x509_common_name") : std::vector<grpc::string_ref>{};
  return names.size() == 1 ? std::string{names.front().begin(), names.front().end()} : "";
}

void Call::read_bytes(rpc::Loop::Completion on_read) {
  if (!open_) return;
  stream_.Read(&incoming_, loop_->then([self = shared_from_this(), on_read = std::move(on_read)](bool ok) {
    if (self->open_) on_read(ok);
  }));
}

void Call::write(const grpc::ByteBuffer& message, rpc::Loop::Task on_written) {
  if (!open_) return;
  writing_ = true;
  stream_.Write(
      message, loop_->then([self = shared_from_this(), on_written = std::move(on_written)](bool ok) {
        self->writing_ = false;
        if (!ok) return self->cancel();
        if (self->open_) return on_written();
        if (self->finish_after_write_) {
          self->stream_.Finish(rpc::to_grpc(*self->finish_after_write_), self->loop_->then([self](bool) {}));
        }
      }));
}

void Call::finish(const absl::Status& status) {
  if (!std::exchange(open_, false)) return;
  if (writing_) {
    finish_after_write_ = status;
  } else {
    stream_.Finish(rpc::to_grpc(status), loop_->then([self = shared_from_this()](bool) {}));
  }
}

void Call::reply(const absl::StatusOr<grpc::ByteBuffer>& response, std::shared_ptr<const void> kept) {
  if (!response.ok()) return finish(response.status());
  if (!std::exchange(open_, false)) return;
  stream_.WriteAndFinish(*response, {}, grpc::Status::OK,
                         loop_->then([self = shared_from_this(), kept = std::move(kept)](bool) {}));
}

void Call::cancel() {
  open_ = false;
  context_.TryCancel();
}

void Call::on_over() {
  open_ = false;
  kept_.clear();
}

void Reply::operator()(const absl::Status& status) const {
  if (status.ok()) return (*this)(google::protobuf::Empty{});
  post([status](Call& call) { call.finish(status); });
}

void Reply::operator()(const google::protobuf::Message& response) const {
  post([bytes = serialize(response)](Call& call) { call.reply(bytes); });
}

}  // namespace tallyrun::api
