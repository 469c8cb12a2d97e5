package api

// GatewayAdvice ends the Advice of a Problem whose cause may be a network that blocks UDP.
const GatewayAdvice = "Where UDP is blocked, use an app through a gateway, " +
	"which any member can run with 'murmur node --gateway'."
