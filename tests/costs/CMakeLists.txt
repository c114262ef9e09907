# A program of its own, since it counts the calls of the allocator and of the signature check.
tallyrun_library(costs USES engine)
target_link_options(costs_test PRIVATE LINKER:--wrap=crypto_sign_verify_detached LINKER:--wrap=crypto_hash_sha512_init)
