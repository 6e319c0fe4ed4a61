# `serve --listen` accepted an address that nobody could dial

**Cause.** The cluster file's addresses were checked, but the local address of `--listen` was passed straight to the kernel. With port 0, or with no port, the kernel chose one. The process started, and no peer could reach it.

**Fix.** The flag's addresses pass the same check as the file's. The test is `TestAProcessDoesNotListenOnAPortOfTheKernelsChoice`.

**Names.** We also checked the other half of that feature, which had no test: a name that resolves anew is followed. It held, because the transport passes the name to the dialer at every attempt and keeps no address.
`TestANameThatResolvesAnewIsFollowed` moves a log to another machine in a simulated network, while the old one refuses connections or is silent.

Index: availability | `serve --listen` accepted an address that nobody could dial
