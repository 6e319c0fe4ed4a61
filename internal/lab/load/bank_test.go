package load

import (
	"bufio"
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdout/internal/resp"
)

// bank is a naive server of the money commands, which a test can make misbehave.
type bank struct {
	network  *virtualNetwork // nil on the real clock
	mu       turn
	balances map[string]Balance
	outcomes map[string]string // by command and id
	holds    map[string]*hold
	values   map[string]string
	served   int
	// twist stands in for execute. An empty reply drops the connection.
	twist func(b *bank, args []string) string
}

// turn is a mutex. Virtual time passes while a goroutine waits for it, so the bank can stall.
type turn chan struct{}

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }

type hold struct {
	from, to string
	amount   int64
	deadline time.Time
	state    string
	refunded bool
}

func newBank() *bank {
	return &bank{mu: make(turn, 1), balances: map[string]Balance{}, outcomes: map[string]string{}, holds: map[string]*hold{}, values: map[string]string{}, twist: (*bank).execute}
}

// newVirtualBank is for a test under simtest.Run.
func newVirtualBank(t *testing.T) *bank {
	b := newBank()
	b.network = newVirtualNetwork(t)
	return b
}

// listen also gives what stands in for TCP, if anything does.
func (b *bank) listen() (net.Listener, dialer, error) {
	if b.network != nil {
		return b.network.listen(), b.network, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	return listener, nil, err
}

// gateway listens until the test ends, or the listener is closed.
func (b *bank) gateway(t *testing.T, entry string) (Gateway, net.Listener) {
	listener, network, err := b.listen()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			defer socket.Close()
			go b.serve(socket)
		}
	}()
	return Gateway{Entry: entry, Address: listener.Addr().String(), network: network}, listener
}

// flushing sends the replies so far whenever the next command is not there yet.
type flushing struct {
	net.Conn
	replies *bufio.Writer
}

func (f flushing) Read(p []byte) (int, error) {
	f.replies.Flush()
	return f.Conn.Read(p)
}

func (b *bank) serve(socket net.Conn) {
	defer socket.Close()
	replies := bufio.NewWriter(socket)
	commands := resp.NewReader(flushing{socket, replies}, resp.Limits{Arguments: 10_001, ArgumentBytes: 1 << 10, CommandBytes: 1 << 20})
	for {
		raw, err := commands.Read()
		if err != nil {
			return
		}
		var args []string
		for _, arg := range raw {
			args = append(args, string(arg))
		}
		b.mu.Lock()
		b.served++
		reply := b.twist(b, args)
		b.mu.Unlock()
		if reply == "" {
			return
		}
		replies.WriteString(reply)
	}
}

func integer(n int64) string { return fmt.Sprintf(":%d\r\n", n) }

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func (b *bank) add(account string, available, held int64) {
	was := b.balances[account]
	b.balances[account] = Balance{was.Available + available, was.Held + held}
}

func (b *bank) execute(args []string) string {
	switch args[0] {
	case "OPEN":
		if _, exists := b.balances[args[1]]; exists {
			return integer(0)
		}
		b.add(args[1], number(args[2]), 0)
		return integer(1)
	case "BALANCE":
		reply := fmt.Sprintf("*%d\r\n", len(args)-1)
		for _, account := range args[1:] {
			if balance, exists := b.balances[account]; exists {
				reply += "*2\r\n" + integer(balance.Available) + integer(balance.Held)
			} else {
				reply += "$-1\r\n"
			}
		}
		return reply
	case "SET":
		b.values[args[1]] = args[2]
		return "+OK\r\n"
	case "GET":
		if value, exists := b.values[args[1]]; exists {
			return fmt.Sprintf("$%d\r\n%s\r\n", len(value), value)
		}
		return "$-1\r\n"
	case "POST": // id (REFUND original | REF reference) LEGS from to amount
		original := b.holds[args[3]]
		if args[2] == "REFUND" && b.outcomes["TRANSFER"+args[1]] == "" {
			if original == nil || original.refunded || original.to != args[5] || original.from != args[6] || original.amount != number(args[7]) {
				return "-EXCEEDS no such payment is left\r\n"
			}
			original.refunded = true
		}
		reply := b.execute([]string{"TRANSFER", args[1], args[5], args[6], args[7]})
		if reply[0] == ':' {
			reply = "*2\r\n$7\r\nbalance\r\n" + reply
		}
		return reply
	case "LOOKUP":
		h := b.record(args[1])
		if h == nil {
			return "*-1\r\n"
		}
		if h.state == "held" && time.Now().After(h.deadline) {
			b.settle(h, "expired", 0)
		}
		return fmt.Sprintf("*4\r\n$6\r\namount\r\n%s$5\r\nstate\r\n$%d\r\n%s\r\n", integer(h.amount), len(h.state), h.state)
	}
	key := args[0] + args[1]
	if b.outcomes[key] == "" {
		b.outcomes[key] = b.decide(args)
	}
	return b.outcomes[key]
}

// record is what LOOKUP finds of an id, or nil.
func (b *bank) record(id string) *hold {
	if strings.HasPrefix(b.outcomes["TRANSFER"+id]+b.outcomes["HOLD"+id], "-NOFUNDS") {
		return &hold{state: "refused"}
	}
	return b.holds[id]
}

func (b *bank) decide(args []string) string {
	switch h := b.holds[args[1]]; args[0] {
	case "CAPTURE":
		amount := h.amount
		if len(args) > 2 {
			amount = number(args[2])
		}
		b.settle(h, "captured", amount)
		return integer(amount)
	case "RELEASE":
		b.settle(h, "released", 0)
		return integer(h.amount)
	}
	h := &hold{from: args[2], to: args[3], amount: number(args[4]), deadline: time.Now().Add(holdLife), state: "held"}
	if h.from == h.to {
		return "-ERR payer equals payee\r\n"
	}
	if b.balances[h.from].Available < h.amount {
		return "-NOFUNDS too little\r\n"
	}
	b.add(h.from, -h.amount, h.amount)
	if b.holds[args[1]] = h; args[0] == "TRANSFER" {
		b.settle(h, "posted", h.amount)
	}
	return integer(b.balances[h.from].Available)
}

func (b *bank) settle(h *hold, state string, paid int64) {
	h.state = state
	b.add(h.from, h.amount-paid, -h.amount)
	b.add(h.to, paid, 0)
}
