package report

import (
	_ "embed" // for the page
	"html/template"
	"io"
)

//go:embed page.html
var pageSource string

// WriteHTML writes the report as one page that needs no script and no other file.
func (r *Report) WriteHTML(w io.Writer) error {
	page, err := template.New("page").Parse(pageSource)
	if err != nil {
		return err
	}
	var drawings []drawing
	for _, c := range r.charts() {
		drawings = append(drawings, c.draw())
	}
	return page.Execute(w, struct {
		*Report
		Title    string
		Tables   []table
		Drawings []drawing
	}{r, r.title(), r.tables(), drawings})
}
