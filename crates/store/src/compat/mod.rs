#[cfg(test)]
mod golden;
