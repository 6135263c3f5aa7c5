// Package server is internal/node/server, or with the build tag next internal/next/server.
package server
