tallyrun_library(fault GROUPS adversary oracle USES engine CLI11::CLI11 absl::strings TEST_SHARDS 12 TESTS_ARE_SIMULATED)

# See signature_cache.cpp and allocations.cpp.
target_link_options(fault INTERFACE
  LINKER:--wrap=crypto_sign_detached,--wrap=crypto_sign_verify_detached,--undefined=__wrap_crypto_sign_detached
  LINKER:--wrap=_Znwm,--undefined=__wrap__Znwm)
