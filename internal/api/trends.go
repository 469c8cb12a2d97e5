package api

// Trend is a hashtag that is busy now. Of its newest 20 posts, Posts are of the last hour, and are by so many Authors.
type Trend struct {
	Tag     string `json:"tag"`
	Posts   int    `json:"posts"`
	Authors int    `json:"authors"`
}
