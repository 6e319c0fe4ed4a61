package gateway

// A connection's two goroutines meet its pipeline here, and nowhere else. Each of
// these methods takes the relay's mutex; the pipeline's others expect it held.

// submit queues requests, then waits until there is room for more.
func (p *pipeline) submit(requests []request) (waited bool) {
	p.relay.lock()
	defer p.relay.unlock()
	if p.requests.len() == 0 {
		p.progressed = p.relay.now
	}
	for i := range requests {
		p.admit(&requests[i])
	}
	p.advance()
	for ; !p.hasRoom(); waited = true {
		p.readerWake.Wait()
	}
	return waited
}

// awaitAnswer returns once the request with this number has been answered.
func (p *pipeline) awaitAnswer(number uint64) {
	p.relay.lock()
	defer p.relay.unlock()
	for p.requests.head <= number {
		p.readerWake.Wait()
	}
}

// push sends a message that answers no request.
func (p *pipeline) push(message []byte) {
	p.relay.lock()
	defer p.relay.unlock()
	p.emit(&request{text: message})
	p.relay.touch(p)
}

// end tells the writer to stop once all that was submitted is answered.
func (p *pipeline) end(client presence) {
	p.relay.lock()
	defer p.relay.unlock()
	p.ended = true
	p.depart(client)
	p.writerWake.Signal()
}

// nextChunk takes back the chunk that was written, and waits for the next. It
// returns an empty one when the connection has ended and all is answered.
func (p *pipeline) nextChunk(written chunk) chunk {
	p.relay.lock()
	defer p.relay.unlock()
	if written.size() > 0 {
		p.relay.unsent -= written.size()
		p.out.recycle(written)
		p.advance()
	}
	for {
		if next := p.out.take(); next.size() > 0 || p.ended && p.requests.len() == 0 {
			return next
		}
		p.writerWake.Wait()
	}
}

// abandon is for a writer whose client is gone. Reading goes on to the end of what it sent.
func (p *pipeline) abandon() {
	p.relay.lock()
	defer p.relay.unlock()
	p.discardReplies()
	p.depart(gone)
}
