package importer

import "context"

// rowsAhead is how many rows pass from the reading goroutine to the checking one at a time.
const rowsAhead = 512

// someRows has the values of several rows, one row after the other.
type someRows struct {
	numbers []uint64
	values  []string
}

// readAhead runs read on another core, since that is half of the work. An error of visit outranks one of read, which is of a later row.
func readAhead(ctx context.Context, read func(rowVisitor) error, visit rowVisitor) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	const depth = 4
	full, empty := make(chan *someRows, depth), make(chan *someRows, depth)
	for range depth - 1 {
		empty <- new(someRows)
	}
	var readErr error
	go func() {
		defer close(full)
		rows := new(someRows)
		readErr = read(func(number uint64, row fileRow) error {
			if rows.numbers, rows.values = append(rows.numbers, number), append(rows.values, row...); len(rows.numbers) < rowsAhead {
				return nil
			}
			full <- rows
			rows = <-empty
			return context.Cause(ctx)
		})
		full <- rows
	}()
	width := len(columnNames)
	for rows := range full {
		for i := 0; i < len(rows.numbers) && err == nil; i++ {
			err = visit(rows.numbers[i], rows.values[i*width:][:width])
		}
		if err != nil {
			stop()
		}
		rows.numbers, rows.values = rows.numbers[:0], rows.values[:0]
		empty <- rows
	}
	if err != nil {
		return err
	}
	return readErr
}
