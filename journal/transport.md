# The transport

## The problem
A cut is silent, so a dead connection must be found by timeout. But two healthy conditions look the same from a blocked
`write`: a throttled link, and a receiver that is applying back-pressure. Hanging up on those loses frames and causes resends, just when
there is no room for them. And after a heal, traffic should not wait out TCP's back-off.

## Finding silence (reasoned; none of the others was built)
- *Write deadlines, or `TCP_USER_TIMEOUT`.* The first cannot tell the three apart, and the second sees only as far as a proxy.
- *A ping and its answer.* The ping queues behind the very backlog that is in question.
- *Each end pulses by itself, and times only its own waiting for a byte.* Chosen. A blocked handler does not read, so it does not
  time out, and its pulses go on. A slow link delivers some byte. Pulses go every 400 ms, and 2 s of waiting ends the connection.

Failover does not depend on those 2 s: the voting core and the gateways have their own, shorter timeouts.

## Finding a heal
One attempt at a time must choose between a short timeout, which never crosses a long link, and a long one, which
can hang after the heal. So attempts overlap: one of 400 ms starts every 125 ms, beside one of 10 s. In the demo a connection takes two round trips
(the proxy's answer, then the handshake). The pace slows as an outage lasts, to 500 ms, or to 2 s while attempts hang (`redialAfter`
says why), so a heal should be noticed within that plus those. We have not timed it on its own.

Overlap and reconnection mean that a receiver can hold two connections of one lane. It numbers them as it admits them, and drops an older one's
leftovers once a newer one has delivered. So frames may be lost, but never reordered.

## A test that could not fail
With the receiver's pulses removed, the slow-link test still passed: the sender hung up, but its frame was already in the kernel's
buffers and arrived anyway. The test now counts connections.

Index: from a command to its reply | noticing a silent cut, and its healing
