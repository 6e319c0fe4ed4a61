package neighbour

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"holdout/internal/lab/load"
	"holdout/internal/lab/spawn"
)

// An attack runs in a process of its own, as a client would. A drill's process also carries the links between
// all places, and times the others. Thousands of goroutines there would delay both, whatever the cluster did.

// Subcommand is the hidden command of the holdout-lab binary that calls Serve.
const Subcommand = "neighbour"

// Attacker is a process that is ready to attack.
type Attacker struct {
	cmd    *exec.Cmd
	orders io.WriteCloser // a line starts the attack, and the end stops it
	report *bufio.Reader  // a line when it is ready, and then the tally
}

// Spawn readies the attack on a gateway without keys, from one of the clients' hosts.
func (a Attack) Spawn(binary string, g load.Gateway, host int) (*Attacker, error) {
	cmd := exec.Command(binary, Subcommand, a.Name, g.Address, strconv.Itoa(host))
	cmd.Stderr = os.Stderr
	orders, errIn := cmd.StdinPipe()
	output, errOut := cmd.StdoutPipe()
	err := errors.Join(errIn, errOut)
	if err == nil {
		err = spawn.Start(cmd)
	}
	if err != nil {
		return nil, err
	}
	p := &Attacker{cmd, orders, bufio.NewReader(output)}
	if _, err := p.report.ReadString('\n'); err != nil {
		return nil, errors.Join(err, cmd.Wait())
	}
	return p, nil
}

// Run attacks until ctx ends, and gives the tally of the replies.
func (p *Attacker) Run(ctx context.Context) (string, error) {
	fmt.Fprintln(p.orders) // if it fails, so does Wait
	<-ctx.Done()
	p.orders.Close()
	tally, _ := io.ReadAll(p.report)
	return strings.TrimSpace(string(tally)), p.cmd.Wait()
}

// Serve is the other side of Spawn, and takes its three arguments.
func Serve(ctx context.Context, args []string, orders io.Reader, report io.Writer) error {
	attacks := slices.Concat(Values(), Floods(), Crowds(), Tricks(), Expiries(), Rewrites(), Scripts())
	at := slices.IndexFunc(attacks, func(a Attack) bool { return a.Name == args[0] })
	host, err := strconv.Atoi(args[2])
	if at < 0 || err != nil {
		return fmt.Errorf("no attack %q from host %q", args[0], args[2])
	}
	fmt.Fprintln(report, "ready")
	if _, err := orders.Read(make([]byte, 1)); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		io.Copy(io.Discard, orders)
	}()
	_, err = fmt.Fprintln(report, attacks[at].Run(ctx, load.Gateway{Address: args[1]}.From(host)))
	return err
}
