#include <google/protobuf/descriptor.pb.h>

#include "api/services.h"
#include "grpc/reflection/v1alpha/reflection.pb.h"

namespace tallyrun::api {
namespace {

using google::protobuf::FileDescriptor;
using Request = grpc::reflection::v1alpha::ServerReflectionRequest;
using Response = grpc::reflection::v1alpha::ServerReflectionResponse;

// Room for a host's name and a symbol. Protobuf looks up every prefix of a symbol, in time that grows as the
// square of its length.
constexpr std::size_t kRequestBytesMax = 512;

void add_with_imports(Response& response, const FileDescriptor& file) {
  google::protobuf::FileDescriptorProto description;
  file.CopyTo(&description);
  response.mutable_file_descriptor_response()->add_file_descriptor_proto(description.SerializeAsString());
  for (int index = 0; index < file.dependency_count(); ++index)
    add_with_imports(response, *file.dependency(index));
}

const FileDescriptor* file_asked_for(const Request& request) {
  const auto& pool = *google::protobuf::DescriptorPool::generated_pool();
  if (request.has_file_by_filename()) return pool.FindFileByName(request.file_by_filename());
  return pool.FindFileContainingSymbol(request.file_containing_symbol());
}

Response answer(const Router& router, const Request& request) {
  Response response;
  *response.mutable_original_request() = request;
  if (request.has_list_services()) {
    for (const std::string& service : router.services()) {
      response.mutable_list_services_response()->add_service()->set_name(service);
    }
  } else if (const FileDescriptor* file = file_asked_for(request)) {
    add_with_imports(response, *file);
  } else {
    response.mutable_error_response()->set_error_code(static_cast<int>(absl::StatusCode::kNotFound));
    response.mutable_error_response()->set_error_message("no such file, symbol or extension");
  }
  return response;
}

void converse(const Router& router, Call& call) {
  call.read([&](const std::optional<api::Request>& bytes) {
    if (!bytes) return call.finish(absl::OkStatus());
    const std::optional<Request> request = call.parse<Request>(*bytes);
    if (!request) return;
    call.write(serialize(answer(router, *request)), [&] { converse(router, call); });
  });
}

}  // namespace

void add_reflection(Router& router) {
  router.add({"grpc.reflection.v1alpha.ServerReflection", "ServerReflectionInfo", Role::kAnyone,
              ThreadGroup::kCalls, 8, kRequestBytesMax},
             [&router](Call& call) { converse(router, call); });
}

}  // namespace tallyrun::api
