package posting

// FirstBy returns the least ID that a post by this author can have.
func FirstBy(author Key) ID { return postID(0, author, Sum{}) }
