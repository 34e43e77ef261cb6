# One file that runs on a plain machine

## The problem

The manual said that a machine needs only the program. `ldd` showed Highway, spdlog, {fmt}, xxHash, toml++, libcsv, cpp-httplib and Brotli beside
OpenSSL and zlib. The wheel carried them, but needed `GLIBCXX_3.4.30`, and RHEL 9 has 3.4.29. Debian 12 has no archive of five of them.

## Options

| for | chosen | not chosen |
|---|---|---|
| {fmt}, spdlog, toml++ | compiled once from their headers, with the flags that everything already had | header-only, which would compile them into over a hundred files |
| Highway | the three functions that choose a target, from `__builtin_cpu_supports`. On Zen 5 they give the library's targets, less SSSE3, which is never compiled | |
| cpp-httplib | Boost.Beast, which came with MessagePack's package. Debian's header of cpp-httplib has no definitions | shipping the shared object, which loads OpenSSL and Brotli again |
| xxHash | compiled for three instruction sets | Debian's archive, which was the first try and has no dispatch |
| libstdc++ | shared, with the one 3.4.30 symbol, `condition_variable::wait`, bound to its older version | static, which would put a second runtime beside NumPy's in one process |
| glibc | shared, 2.34 | static, which loses the machine's name services and `LD_PRELOAD`, on which tests rely |

XXH3 of 256 KiB on a busy Zen 5, best of 20, with equal digests:

| the shared library | SSE2 | AVX2 | AVX-512 |
|---|---|---|---|
| 50 GB/s | 4 GB/s | 35 GB/s | 54 GB/s |

The program grew from 46 to 64 MB, with debugging information.

## What is left

RHEL 8 has glibc 2.28, and anything linked on Debian 12 needs 2.34. That would take a build against an older system. RHEL 9 is judged by symbol versions
and by auditwheel's `manylinux_2_34` tag: nothing was run on it.
