// Package survivor simulates one worker of one core, behind its real gates and with its real state, while a fault leaves it a backlog.
// Its tests check over many seeds that a load which the worker can carry always returns to normal. They run on a fake clock.
package survivor
