package posting

// Commands takes single commands out of a sound block. It decodes the block twice in all, however many are asked for.
// A MULTI has one block, which can have ten thousand commands.
type Commands struct {
	ahead   Decoder // at the posting that was last asked for
	start   uint64  // the first posting of that one's command
	behind  Decoder // just after the command that was last given
	command []byte
	encoder Encoder
}

// Reset starts on a block.
func (c *Commands) Reset(block []byte) {
	c.ahead.Reset(block)
	c.behind.Reset(block)
	c.start, c.command = 0, nil
}

// Of gives a block with only the postings of the command that made one. The numbers must not fall from one call to the next.
func (c *Commands) Of(number uint64) []byte {
	for p := &c.ahead.Posting; p.Cursor.Number < number && c.ahead.Next(); {
		if p.StartsCommand {
			c.start, c.command = p.Cursor.Number, nil
		}
	}
	if c.command == nil {
		d := &c.behind
		for more := d.Posting.Cursor.Number == c.start || d.SkipTo(c.start); more; more = d.Next() && !d.Posting.StartsCommand {
			c.encoder.Add(&d.Posting)
		}
		c.command = c.encoder.Finish()
		c.encoder.Follow(0)
	}
	return c.command
}

// CommandOf is Commands.Of for one number.
func CommandOf(block []byte, number uint64) []byte {
	var c Commands
	c.Reset(block)
	return c.Of(number)
}
