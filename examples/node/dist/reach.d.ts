/** Resolves if a node's port takes a connection now. A dial of gRPC's cannot be given up, and would keep the process alive for minutes. */
export declare function reach(address: string, timeout: number): Promise<void>;
