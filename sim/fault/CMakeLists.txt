tallyrun_library(fault GROUPS adversary USES engine CLI11::CLI11 absl::strings)

# See signature_cache.cpp.
target_link_options(fault INTERFACE
  LINKER:--wrap=crypto_sign_detached,--wrap=crypto_sign_verify_detached,--undefined=__wrap_crypto_sign_detached)
