package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// chart is a line plot, before it is laid out.
type chart struct {
	title, xLabel, yLabel string
	series                []series
	limit                 Number // a target to draw; zero for none
	bands                 []band
	xTicks                []tick // nil for round numbers
}

type series struct {
	name   string
	points []point
}

// point is drawn as a cross at the top of the plot if y is infinite.
type point struct{ x, y Number }

// band shades a range of x.
type band struct {
	name     string
	from, to Number
}

type tick struct {
	At    Number
	Label string
}

// The plot's area within the SVG of page.html.
const (
	plotLeft, plotRight = 56, 544
	plotTop, plotBottom = 20, 220
)

// drawing is a chart in the SVG's coordinates.
type drawing struct {
	Title, XLabel, YLabel string
	XTicks, YTicks        []tick
	Lines                 []line
	Bands                 []box
	Limit                 *tick
	HasInfinite           bool
}

type line struct{ Name, Path, Crosses string }

type box struct {
	Name     string
	X, Width Number
}

func (c chart) isEmpty() bool {
	return !slices.ContainsFunc(c.series, func(s series) bool { return len(s.points) > 0 })
}

func (c chart) draw() drawing {
	right, top := Number(0), c.limit
	for _, s := range c.series {
		for _, p := range s.points {
			right = max(right, p.x)
			if p.y.finite() {
				top = max(top, p.y)
			}
		}
	}
	xTicks, yTicks := c.xTicks, roundTicks(top)
	if xTicks == nil {
		xTicks = roundTicks(right)
	}
	right, top = xTicks[len(xTicks)-1].At, yTicks[len(yTicks)-1].At
	x := func(v Number) Number { return tenths(plotLeft + max(0, min(v, right))/right*(plotRight-plotLeft)) }
	y := func(v Number) Number { return tenths(plotBottom - min(v, top)/top*(plotBottom-plotTop)) }

	d := drawing{Title: c.title, XLabel: c.xLabel, YLabel: c.yLabel}
	for _, t := range xTicks {
		d.XTicks = append(d.XTicks, tick{x(t.At), t.Label})
	}
	for _, t := range yTicks {
		d.YTicks = append(d.YTicks, tick{y(t.At), t.Label})
	}
	for _, b := range c.bands {
		d.Bands = append(d.Bands, box{b.name, x(b.from), tenths(x(b.to) - x(b.from))})
	}
	if c.limit > 0 {
		d.Limit = &tick{y(c.limit), "target " + plain.format(c.limit)}
	}
	for _, s := range c.series {
		if l := s.draw(x, y); len(s.points) > 0 {
			d.Lines, d.HasInfinite = append(d.Lines, l), d.HasInfinite || l.Crosses != ""
		}
	}
	return d
}

func (s series) draw(x, y func(Number) Number) line {
	var path, crosses strings.Builder
	penDown := false
	for _, p := range s.points {
		switch {
		case !p.y.finite():
			fmt.Fprintf(&crosses, "M%g %gm-3 -3l6 6m0 -6l-6 6", x(p.x), y(p.y))
		case penDown:
			fmt.Fprintf(&path, "L%g %g", x(p.x), y(p.y))
		default: // the empty stroke shows a lone point as a dot
			fmt.Fprintf(&path, "M%g %gh0", x(p.x), y(p.y))
		}
		penDown = p.y.finite()
	}
	return line{s.name, path.String(), crosses.String()}
}

// roundTicks gives about five round steps from zero to at least most.
func roundTicks(most Number) []tick {
	if most <= 0 {
		most = 1
	}
	step := Number(math.Pow10(int(math.Floor(math.Log10(float64(most / 6))))))
	for _, factor := range []Number{2, 2.5, 2} {
		if most/step > 6 {
			step *= factor
		}
	}
	ticks := []tick{{0, "0"}}
	for n := Number(1); ticks[len(ticks)-1].At < most; n++ {
		ticks = append(ticks, tick{n * step, plain.format(n * step)})
	}
	return ticks
}

func tenths(n Number) Number { return Number(math.Round(float64(n)*10) / 10) }
