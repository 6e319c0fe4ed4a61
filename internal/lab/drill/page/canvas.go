package page

import (
	"fmt"
	"html"
	"html/template"
	"math"
	"strings"
	"time"

	"holdout/internal/lab/drill"
)

const (
	width, left, right = 1100, 56, 1085
	panelHeight        = 110
	headingHeight      = 34
	numberRows         = 2 // of the faults, above the panels
	numberHeight       = 13
)

// canvas stacks panels in one SVG picture, from the top down.
type canvas struct {
	svg    strings.Builder
	length time.Duration
	bottom float64
}

type line struct {
	name   string
	points []point
}

type point struct {
	at    time.Duration
	value float64
}

func newCanvas(length time.Duration) *canvas {
	return &canvas{length: max(length, time.Second), bottom: numberRows * numberHeight}
}

func (c *canvas) printf(format string, args ...any) { fmt.Fprintf(&c.svg, format+"\n", args...) }

func (c *canvas) x(at time.Duration) float64 {
	return left + (right-left)*min(float64(at)/float64(c.length), 1)
}

// heading starts a panel, and returns its top.
func (c *canvas) heading(title string, names, colours []string) float64 {
	y := c.bottom + headingHeight - 9
	c.printf(`<text class="heading" x="%d" y="%.0f">%s</text><text x="%d" y="%.0f" text-anchor="end">`, left, y, html.EscapeString(title), right, y)
	for n, name := range names {
		c.printf(`<tspan dx="10" fill="%s">■</tspan> %s`, colours[n%len(colours)], html.EscapeString(name))
	}
	c.printf(`</text>`)
	return c.bottom + headingHeight
}

func (c *canvas) label(y float64, text string) {
	c.printf(`<text x="%d" y="%.0f" text-anchor="end">%s</text>`, left-6, y+4, html.EscapeString(text))
}

// gridLine is a value to mark, at a height from 0 to 1.
type gridLine struct {
	height float64
	label  string
}

func (c *canvas) panel(title string, lines []line, grid []gridLine, heightOf func(float64) float64) {
	var names []string
	for _, l := range lines {
		names = append(names, l.name)
	}
	c.bottom = c.heading(title, names, colours) + panelHeight
	for _, g := range grid {
		y := c.bottom - panelHeight*g.height
		c.printf(`<path class="grid" d="M%d %.0fH%d"/>`, left, y, right)
		c.label(y, g.label)
	}
	for n, l := range lines {
		var points []byte
		for _, p := range l.points {
			points = fmt.Appendf(points, "%.0f,%.1f ", c.x(p.at), c.bottom-panelHeight*heightOf(p.value))
		}
		c.printf(`<polyline stroke="%s" points="%s"/>`, colours[n%len(colours)], points)
	}
}

// linear scales to most of the points, since the rush after a stall would flatten
// the rest. What is higher is drawn at the top.
func (c *canvas) linear(title string, lines []line) {
	var sum, count, most float64
	for _, l := range lines {
		for _, p := range l.points {
			if p.value > 0 {
				sum, count, most = sum+p.value, count+1, max(most, p.value)
			}
		}
	}
	step := roundUp(min(most, 3*sum/max(count, 1)) / 3)
	var grid []gridLine
	for n := range 4 {
		grid = append(grid, gridLine{float64(n) / 3, short(float64(n) * step)})
	}
	c.panel(title, lines, grid, func(v float64) float64 { return min(v/(3*step), 1) })
}

// logarithmic is for waits, in seconds.
func (c *canvas) logarithmic(title string, lines []line) {
	const least, most = 0.01, 30.0
	heightOf := func(v float64) float64 { return math.Log(min(max(v, least), most)/least) / math.Log(most/least) }
	c.panel(title, lines, []gridLine{
		{heightOf(0.01), "10 ms"}, {heightOf(0.05), "50 ms"}, {heightOf(0.25), "250 ms"}, {heightOf(2), "2 s"}, {heightOf(10), "10 s"},
	}, heightOf)
}

// finish adds the time axis, and a numbered line through all panels for each fault.
func (c *canvas) finish(faults []drill.Note) template.HTML {
	step := time.Duration(roundUp(c.length.Seconds()/12)) * time.Second
	for at := time.Duration(0); at <= c.length; at += step {
		c.printf(`<text x="%.0f" y="%.0f" text-anchor="middle">%.0f s</text>`, c.x(at), c.bottom+18, at.Seconds())
	}
	for n, fault := range faults {
		x, y := c.x(fault.At), (n%numberRows+1)*numberHeight
		c.printf(`<g><title>%s</title><text class="number" x="%.1f" y="%d" text-anchor="middle">%d</text><path class="fault" d="M%.1f %dV%.0f"/></g>`,
			html.EscapeString(fault.Text), x, y, n+1, x, y+3, c.bottom)
	}
	return template.HTML(fmt.Sprintf(`<svg viewBox="0 0 %d %.0f" role="img">%s</svg>`, width, c.bottom+28, c.svg.String()))
}

// roundUp gives the next of 1, 2, 5, 10, 20 and so on.
func roundUp(v float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*power >= v {
				return digit * power
			}
		}
	}
}

func short(v float64) string {
	if v >= 1000 {
		return fmt.Sprintf("%gk", v/1000)
	}
	return fmt.Sprint(v)
}
