"""The functions of clients/python/native.cpp."""

import ctypes
from ctypes import CFUNCTYPE, PYFUNCTYPE, c_bool, c_char_p, c_int, c_size_t
from pathlib import Path

_library = ctypes.CDLL(str(Path(__file__).with_name("_native.abi3.so")))

# These keep the interpreter's lock, so no thread of Python's sets a handler in their midst.
watch = PYFUNCTYPE(None, c_int)(("tallyrun_watch", _library))
add_reprieves = PYFUNCTYPE(None, c_int)(("tallyrun_add_reprieves", _library))
terminate = PYFUNCTYPE(None, c_int)(("tallyrun_terminate", _library))
handle_termination = PYFUNCTYPE(None, c_bool)(("tallyrun_handle_termination", _library))

is_sound_frame = CFUNCTYPE(c_bool, c_char_p, c_size_t, c_size_t)(("tallyrun_is_sound_frame", _library))
