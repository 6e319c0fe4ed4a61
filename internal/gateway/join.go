package gateway

// A payment that is sent again while its original is on its way waits for that one's answer. upstream/originals.go says why that is safe.

// join reports whether the next request has an original to answer it. Commands behind it
// wait meanwhile, and it joins only with nothing before it, which keeps the connection's order.
func (p *pipeline) join(r *request) bool {
	if command := r.Command.Idempotent(); r.original == nil && command != nil && !r.admitted && p.alone() {
		if r.original = p.shard.router.Originals.Find(command, r.Command.Login); r.original != nil {
			p.shard.retries.Push(p.handle())
		}
	}
	if r.original == nil || !r.original.Ended() {
		return r.original != nil
	}
	reply, ok := r.original.Reply()
	if !ok || r.Login.LapsedIn(p.shard.router.Users()) {
		r.original = nil
		return false
	}
	p.shard.counts.Joined++
	p.noteShown()
	r.done, r.reply = true, reply
	p.settle()
	p.shard.touch(p)
	return true
}

// alone reports that nothing of the connection comes before its next request, and little behind.
func (p *pipeline) alone() bool { return p.next == p.requests.Head && p.streamed == 0 && !p.deep() }

// tickJoining looks after the retries whose originals have ended, in whichever shard.
func (sh *shard) tickJoining() {
	for range sh.retries.Len() {
		t := *sh.retries.First()
		sh.retries.Pop()
		if asked := t.request(); asked != nil && asked.original != nil && asked.original.Ended() {
			sh.touch(t.pipeline)
		} else if asked != nil && asked.original != nil {
			sh.retries.Push(t)
		}
	}
	sh.retries.Shrink()
}
