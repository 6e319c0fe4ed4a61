# Known flaws in the dependencies

**`govulncheck` has not been run.** It needs the Go vulnerability database, which could not be reached from where this was checked. So no module, and not the standard library, has been compared with a list of advisories. Run this before a release:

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

Index: security | what was checked for known flaws, and what could not be
