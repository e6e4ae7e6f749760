package history

// Proxy stands for the worker of a send that went through `paddock proxy`. Only a compound fault hits it, so no
// worker's fault excuses such a send.
const Proxy = "proxy"
