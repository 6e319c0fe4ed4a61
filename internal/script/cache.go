package script

// generationBytes of source make a generation. Compiled, they take up to some fifty times as much.
const generationBytes = 512 << 10

// Cache keeps the programs that were used lately, in bounded memory. The zero value is empty.
// A program stays for as long as it is used once in each generation.
type Cache struct {
	recent, older map[string]*Program
	bytes         int // of recent
}

// Get gives the program under key, or nil.
func (c *Cache) Get(key string) *Program {
	if p := c.recent[key]; p != nil {
		return p
	}
	p := c.older[key]
	if p != nil {
		c.Put(key, p)
	}
	return p
}

// Put keeps a program under key.
func (c *Cache) Put(key string, p *Program) {
	const overheadBytes, functionBytes = 512, 16 // an empty function is 13 bytes of source, and a kilobyte compiled
	if c.recent == nil || c.bytes >= generationBytes {
		*c = Cache{recent: map[string]*Program{}, older: c.recent}
	}
	c.recent[key] = p
	c.bytes += overheadBytes + len(p.Source) + functionBytes*p.functions
}
