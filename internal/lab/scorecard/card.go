package scorecard

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/murmur-search/murmur/internal/data/text"
)

// Card is the figures of one build.
type Card struct {
	Label string `json:"label"`
	// Conditions must be the same for two cards to be compared.
	Conditions string `json:"conditions"`
	Rows       []Row  `json:"rows"`
	// Folders has the reports of each run, if the card has just been made.
	Folders []string `json:"-"`
}

// Row is one line of a card.
type Row struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// Starved means that a run behind it was short of CPU, so it measures nothing.
	Starved bool `json:"starved,omitempty"`
	Failed  bool `json:"failed,omitempty"`
}

// Sound reports whether every run finished, was valid and gave no wrong answer.
func (c *Card) Sound() bool {
	return !slices.ContainsFunc(c.Rows, func(r Row) bool { return r.Starved || r.Failed })
}

// Save writes the card for Load.
func (c *Card) Save(path string) error {
	encoded, err := json.MarshalIndent(c, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

// Load reads a saved card.
func Load(path string) (*Card, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var c Card
	if json.Unmarshal(encoded, &c) != nil || len(c.Rows) == 0 {
		return nil, fmt.Errorf("%s is not a saved scorecard", path)
	}
	return &c, nil
}

func (c *Card) cell(name string) string {
	switch i := slices.IndexFunc(c.Rows, func(r Row) bool { return r.Name == name }); {
	case i < 0:
		return "-"
	case c.Rows[i].Starved:
		return c.Rows[i].Value + " STARVED"
	default:
		return c.Rows[i].Value
	}
}

// WriteTable sets cards side by side.
func WriteTable(w io.Writer, cards ...*Card) error {
	var names, conditions []string
	for _, c := range cards {
		conditions = append(conditions, text.Printable(c.Conditions))
		for _, r := range c.Rows {
			if !slices.Contains(names, r.Name) {
				names = append(names, r.Name)
			}
		}
	}
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	line := func(name string, cell func(*Card) string) {
		cells := []string{text.Printable(name)}
		for _, c := range cards {
			cells = append(cells, text.Printable(cell(c)))
		}
		fmt.Fprintln(columns, strings.Join(cells, "\t"))
	}
	line("Scorecard", func(c *Card) string { return c.Label })
	for _, name := range names {
		line(name, func(c *Card) string { return c.cell(name) })
	}
	fmt.Fprintf(columns, "Lists: p50/p99 ms, not whole. Tail: p50/p99 ms, flagged, kB. With %s.\n",
		strings.Join(slices.Compact(conditions), " AGAINST "))
	return columns.Flush()
}
