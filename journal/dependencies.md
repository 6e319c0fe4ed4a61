# Known flaws in the dependencies

`govulncheck` 1.10.0 ran on the binary, against the OSV records in the module `golang.org/x/vulndb` of 5 November 2026, since the live database could not be reached. No package that `holdout` imports had an advisory. Three lie in packages of `x/net` and `x/crypto` that it does not import: GO-2026-5932, 6860 and 6866.
[The standard library](#the-standard-library) was also compared with later records. Run this against the live database before a release:

    go run golang.org/x/vuln/cmd/govulncheck@latest ./...

What was checked, in January 2027, on the 39 modules that are linked into `holdout`, with Go 1.26.8:

| check | result |
|---|---|
| `go mod verify` | all match their checksums |
| `go list -m -u -retracted` | none is retracted or deprecated |
| those that `go.mod` names directly | all are at their latest version, but for `x/sync` and `x/sys` |
| the others | 15 have later versions. Most come with Pebble, and were left at what it asks for |
| a search of public issue trackers for Pebble and gopher-lua | nothing that applies. That is weak evidence |

A stranger's bytes reach only the standard library (`crypto/tls`, `crypto/x509`, `net/http`) and our own parsers. A client that has logged in also reaches gopher-lua, and a peer reaches Raft and protobuf.
Whether Go 1.26.8 is the latest patch of its release was not checked. Nor were the modules that only tests and benchmarks use.

## The standard library

We later compared Go's versions with the OSV records in a copy of `golang/vulndb`, at its commit `f764e30d` of 16 December 2026. This goes by version ranges alone, so it does not say whether Holdout reaches the flawed code.

| advisories, all named GO-2026-… | Go 1.26.8 | Go 1.27.3 |
|---|---|---|
| 13 in the standard library that 1.26.9 fixes: 6599, 6600, 6603 to 6605, 6607 to 6613 and 6617 | affected | fixed |
| 6809, in `crypto/x509` | affected | fixed |
| 6601 and 6602, in the `go` command | affected | fixed |
| 6859, 7037, 7039, 7049, 7051 and 7052, in HTTP and MIME | affected | affected |
| 7038, in decoding JSON | not affected | affected |
| 6848 to 6858, in the toolchain's handling of cgo and the linker | affected | affected |

Go 1.27.3 was the only later version that could be had, so releases and `.ci/run` now use it. Go 1.27.5 fixes the rest. The `go` line first stayed at 1.26.8, so that a machine with only that version still built Holdout. A review then ran `govulncheck` on such a build, and found 13 of the advisories reached, so the line is now 1.27.3. A machine with an older Go and `GOTOOLCHAIN=local` must name the version, as the README does.
The list of licences had depended on the folders that Go vendors, which differ between the two. It now names Go's licences once.

Index: security | what was checked for known flaws, and what could not be
